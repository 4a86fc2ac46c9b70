# Where the wait of a failover goes

Current figures are in [docs/failover.md](../docs/failover.md). The figures here are from a 32-vCPU AMD EPYC VM with one
virtual ext4 disk, 6,000 appends/s from 2,000 clients on one log, every member syncing. Builds ran beside them, and each is
**one** run unless it says otherwise, so only large differences count. [culprit-selection.md](culprit-selection.md) has the
controller's side, and [client-failover.md](client-failover.md) the client's.

## The failure detector

| Option | Outcome |
| --- | --- |
| The controller's silence timeout | Not built: at least two polls of 100 ms, and blind to disks and to links between members. |
| Closed connections alone | Finds a crash in 25 to 45 ms, and never a pause or a partition. Kept as the fast path. |
| Heartbeats between members, with a fixed timeout of 75 ms | Not measured. It is the chosen rule's lower bound, and even that rule removed healthy nodes on an overloaded machine. |
| The same, at three times the second highest round trip of ten seconds, from 75 ms to 2 s | Chosen. One outlier is a fault and changes nothing; two are noise. |

Silence is counted in the observer's own 25 ms ticks, so a node that was paused accuses nobody. A pause is then found after 100 to
125 ms. A disk counts as stalled only if the observer's own disk has completed a sync during the stall.

I believed that this made a pause of all nodes harmless, and 5 of 11 runs then removed a member as `DISK_STALLED`. Its sync had
spanned the pause, and it sent a heartbeat before it saw the completion. A node now leaves its own pauses out of the delay
that it reports.

An idle chain sends heartbeats every 200 ms instead, with a lease that covers the gap. A request, a record or one unanswered
heartbeat restores the full rate. The price is up to 200 ms more for a fault that precedes the first append after 2 s of silence.

## The lease

The head's lease is the silence timeout plus one tick, from 100 to 500 ms, and a new head waits 5% longer than it granted. So a
crashed head costs at least 80 to 105 ms, and the controller's decision (30 to 85 ms) is hidden behind it. A stopping head releases
its lease.

| Option | Outcome |
| --- | --- |
| A lease from the controller | Not built. It would have to outlast an election, and every head failure would wait that long. |
| Treat a closed connection as a release | Unsafe: a reset by a firewall looks the same as a crash. |
| A fixed lease of 100 ms | Not measured. A round trip above 75 ms would stop admission although nobody is removed. |
| A lease that follows the silence timeout | Chosen. |

## A head change took 160 to 400 ms more than the protocol

The epoch was decided 30 to 85 ms after the fault, and appends waited until 320 ms. Profiles of the 400 ms around a fault, at 1 ms
a sample, showed three causes.

| After each change | Head killed, ms | Head stopped | Middle stopped |
| --- | --- | --- | --- |
| Start | 322, 274 | 158 | 41 |
| Descriptor table grown at startup | 395, 272 | 162 | 46 |
| More generator threads; the new head had been head before | 122 | 56 | 33 (tail) |
| Warm-up; the new head had never been head | 171, 131 | 36 | 28 |

- **The descriptor table.** Linux doubles it on demand and waits for an RCU grace period each time. A test program stalled for 29,
  32, 15 and 39 ms at 256, 512, 1,024 and 2,048 descriptors, all of which a new head crosses. Growing it at startup showed no gain
  by itself, because the next cause hid it.
- **The load generator.** One thread served all 2,000 clients, and spent 200 ms in `close` and `connect`, which on loopback also
  run the other side's TCP code. This was an error of measurement, not a gain of the product. It now has a thread for 250 clients.
- **Interpreted code.** A tail has never accepted a burst of connections or admitted an append. `NodeWarmUp` runs a private
  three-node cluster through 24 epochs in the background, for about 2 s after each start. It uses real sockets, and TLS if the
  node does, because Netty's accept path was the largest cold part.

A wrong guess was that the ahead-of-time cache's method profiles would warm a node. They came from a training run limited to the
quick compiler, and pinned every method there, so they are now turned off.

## A crash is silent for 25 ms or more

The kernel frees a killed process's memory before it closes its sockets. Time from SIGKILL until a peer sees the close, for an
idle node, two or three runs each:

| Node | ms |
| --- | --- |
| 768 MiB heap on small pages | 120 to 170 |
| The same on huge pages (chosen) | 24 to 29 |
| 96 MiB heap on huge pages | 25 to 29 |
| Huge pages, after the warm-up, whose compilations left 200 MiB of freed native memory | 78, 94 |
| The same with `-XX:TrimNativeHeapInterval=1000` (chosen) | 31, 56 |
| The same with glibc's `hugetlb=1` and one arena, in place of trimming | 29, 29 |
| As released: G1 with a 1 GiB heap, and trimming | 62, 64 |
| As released, with glibc's setting; without pretouching; without the class cache | 51, 43; 47, 44; 48, 44 |

The glibc setting was not chosen, because one arena would serialize the TLS library's allocations. What remains is about 180 MiB of
small pages, 61 of them the class cache. A head also closes its client sockets first, at about 30 µs each, so with thousands of
clients its silence is noticed before its connections close.

## Copy pacing

| Option | Outcome |
| --- | --- |
| A fixed rate | Remains as the operator's limit. No one value suits both an idle and a busy disk. |
| Follow append latency | Not built. Only the head sees it, and it mixes in every other cause. |
| Follow the node's own sync time against its undisturbed one | Chosen: +6% a tick while it is within 1.6 times plus 0.5 ms, else -10%, at least 16 MB/s. Transfers pause for 75 ms every 2 s to measure the undisturbed time. |

Without a limit, 4.2 GB were copied at 490 MB/s, read from and written to the same disk, with p99 near 8 ms against 3 to 5 ms
before. In `replacement.json` the copy reached only 106 of its 200 MB/s, because the replaying reader took the source's allowance
and the target backed off. A source now slows its own cold reads at half the tolerated delay.

## Searching for the controller leader

A node without a confirmation for 450 ms polled all five controllers every 45 ms, which is ten times the normal load. At 300 nodes on
2-core controller machines one slow moment then never ended. Controllers that may lead now get the normal polls, and the others
are probed at a quarter of the search's age, from 45 to 350 ms.
