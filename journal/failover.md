# Where the wait of a failover goes

Current figures are in [results-1.0/failover.md](results-1.0/failover.md). The figures here are from a 32-vCPU AMD EPYC VM with one
virtual ext4 disk, 6,000 appends/s from 2,000 clients on one log, every member syncing. Builds ran beside them, and each is
**one** run unless it says otherwise, so only large differences count. [culprit-selection.md](culprit-selection.md) has the
controller's side, [client-failover.md](client-failover.md) the client's, and [copy-pacing.md](copy-pacing.md) the copies.

## The failure detector

| Option | Outcome |
| --- | --- |
| The controller's silence timeout | Not built: at least two polls of 100 ms, and blind to disks and to links between members. |
| Closed connections alone | Finds a crash in 25 to 45 ms, and never a pause or a partition. Kept as the fast path. |
| Heartbeats between members, with a fixed timeout of 75 ms | Not measured. It is the chosen rule's lower bound, and even that rule removed healthy nodes on an overloaded machine. |
| The same, at three times the second highest round trip of ten seconds, from 75 ms to 2 s | Chosen. One outlier is a fault, and [counts for half a second](node-threads.md#removals-at-the-start-of-an-overload); two are noise. |

Silence is counted in the observer's own 25 ms ticks, so a node that was paused accuses nobody. A pause is then found after 100 to
125 ms. A disk counts as stalled only if the observer's own disk has completed a sync during the stall.

I believed that this made a pause of all nodes harmless, and 5 of 11 runs then removed a member as `DISK_STALLED`. Its sync had
spanned the pause, and it sent a heartbeat before it saw the completion. A node now leaves its own pauses out of the delay
that it reports.

An idle chain sends fewer heartbeats, so a fault that precedes its first append is found later; see
[controller-idle-nodes.md](controller-idle-nodes.md).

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

### A socket that closes first

Smaller memory could not reach 50 ms: among 64 logs every node has thousands of client sockets, and its peers saw the close after
100 to 120 ms. The kernel closes a descriptor table when its last thread exits, and that thread frees the memory first. A thread with a
table of its own (`close_range` with `CLOSE_RANGE_UNSHARE`) does not wait for either. Each peer now keeps two idle connections that two
such threads hold. There are two because any one thread may be the last to exit.

This and the following tables use a dense workload of six faults, 7 s apart, and give three alternating runs of each version on an
8-core AMD EPYC VM. The times within a failover come from temporary timestamps in all processes.

| ms | Before | After |
| --- | --- | --- |
| From SIGKILL until the first peer reports it, all traced runs | 33 to 77 | 1 to 3 |
| Middle crashes | 106, 74, 105 | 53, 42, 37 |
| Tail crashes | 65, 59, 71 | 54, 25, 21 |
| Head crashes | 332, 238, 217 | 178, 163, 167 |

The first row is this change alone. The second version also has the stop notice, which no crash uses, and faster polls.

The first version crashed the JVM. I believed that the JDK's classes are read from a memory map, but the JVM reads them with `pread`, and
in the private table that descriptor number was a socket. The table now keeps that file. Keeping the memory alive in a second process
would close all sockets early, and was not built, because a node should be one process.

With the close out of the way, the controller's commit was most of the wait: 9 to 36 ms of interpreted Ratis code, now 4 ms.

### Slow crashes of a middle

Three of five crashes of a middle had made appends wait 81 to 126 ms, in runs that shared the disk two at a time. I guessed cold code, a
first garbage collection, or a node that rejoins during its warm-up. A build of `19c206d` logged slow syncs, round trips and safepoints
for 17 crashes on 24 vCPUs, and supported none of those guesses.

| Crashes | Worst wait, ms |
| --- | --- |
| Nine, with spares | 9 to 45 |
| Four, in two simultaneous runs | 16 to 35 |
| Four without a spare, so that the node rejoins | 9, 14, 14 and **106** |

In the slow one, the syncs of **all** members took 12 to 71 ms from 2 to 4 s after the crash, while other jobs used the machine. So the shared
disk was slow. I then timed a loop of syncs beside each thing that a restart or a replacement does, four times each:

| Beside the loop | Worst sync, ms |
| --- | --- |
| Nothing; writing or reading 160 MiB; freeing preallocated space; touching a 2 GiB heap | 1 to 3 |
| Deleting 160 MiB | 23 to 28 |

This ext4 is mounted with `discard`. Without any fault, another process that deleted 2 GiB made appends wait 122 ms, and every benchmark
run ends with such a deletion. That is the likely cause of the three slow crashes, but those runs had no trace that could prove it.

A node deletes files too, for retention and after a replica has moved. It now truncates a deleted file in steps (`GradualDeletion`).
Steps of 4, 8 and 16 MiB gave a worst sync of 5, 8 and 10 ms. With 8 MiB, in three alternating pairs that delete two files of 256 MiB:

| ms | At once | In steps |
| --- | --- | --- |
| Worst write and sync | 36, 54, 25 | 8, 9, 8 |
| The deletion | 84, 106, 82 | 171, 165, 132 |

## A planned stop

Servers switched heads within 10 ms, and the first acknowledgement came 80 ms later.

| Option | Outcome |
| --- | --- |
| Each client always keeps a connection to the next head | Not built. It doubles the connections, and a middle's crash would close thousands of them. |
| The old head forwards appends | Not built. It adds a second path on which a client's order must hold. |
| The head announces its stop, serves on while clients connect to its successor, and closes their sockets gradually afterwards | Chosen. Appends take the same path as before. A stop takes 1 ms longer for each connection, at most 6 s. |

| ms | Before | With the notice |
| --- | --- | --- |
| The first head stop of a run | 338, 242, 270 | 64, 75, 58 |
| The second | 95, 118, 68 | 46, 46, 69 |
| Middle stops, which the notice does not affect | 36, 46, 93 | 116, 82, 52 |

Stack samples of the remaining time showed the new head's core thread linking lambdas for the deduplication lookup, which the first
resent append needs, and a copy's source doing the same for disk reads. The warm-up had no resends, no cold reads and no empty node. It has
them now, and the class cache records it.

| ms | Before | With the wider warm-up |
| --- | --- | --- |
| From a stop's marker to the first acknowledgement | 28 to 45, once 4 | 8 to 20 |
| The second head stop | 56, 51, 100 | 29, 20, 26 |
| The first head stop | 63, 96, 35 | 112, 55, 68 |
| Head crashes | 187, 191, 150 | 135, 102, 118 |

On 8 cores the worst wait of a first stop is no longer the handover. It comes while the replacement copies the log and the node restarts,
when compiler threads of five processes share the cores. On a quiet 32-core machine the same stops took 19 and 13 ms in one run.

| Other attempt | Outcome |
| --- | --- |
| No deoptimization in nodes (`-XX:PerMethodTrapLimit=0`) | First head stop 66, 34, 41 against 45, 59, 81, on a host with much steal time. Within the noise; not kept. |
| String concatenation without `invokedynamic` | Kept, because it removes linking from error paths. Its gain was not measured alone. |

The dense workload flatters a head's crash, because an earlier head stop has warmed the clients' reconnection code. In `failover.json`
the crash is their first head change, and it took 126 to 354 ms on 8 cores. The client library has no warm-up.

## Among 64 logs

One traced run on a quiet 32-core machine, in ms after the fault:

| | First report | First decision, of 5 logs, commits | The other logs commit | The busiest log is active | Waits are over |
| --- | --- | --- | --- | --- | --- |
| Tail crashes | 3 | 12 | 25 | 32 | 130 |
| Middle pauses; it heads other logs | 84 | 102 | 126 | 134 | 320 |

Only one decision is in flight at a time, so the first small one delays the rest by about 8 ms. Collecting reports for a millisecond
was not tried.

The generator had 6 threads for over 3,000 reconnections, because its rule of 250 for each thread counted the clients of one log and not of a
node. Correcting that is a change of the measurement and not a gain of the product, and it applies to `by-parcel.json` too.

That run also had waits of 2 to 3 s after its fourth fault. I guessed that the disk was throttled, but another run moved 850 MB/s without them. A run
that was short of CPU then showed a cause. Three faults had left all heads on three nodes. Two of them counted as slow and handed over all their heads,
so the third had 38 of 64 and fell 7 s behind. A slow node's heads now spread up to a limit for each node. On the same overloaded host the
worst wait of the full workload was 25 s before that change (one run), and 1.5, 1.9, 3.6 and 6.6 s after it. A failed head's successor is
still chosen without regard to load.

## Searching for the controller leader

A node without a confirmation for 450 ms polled all five controllers every 45 ms, which is ten times the normal load. At 300 nodes on
2-core controller machines one slow moment then never ended. Controllers that may lead now get the normal polls, and the others
are probed at a quarter of the search's age, from 45 to 350 ms.

## With standbys and long polls

One log at 6,000 appends/s from 2,000 clients. Temporary timestamps in all processes gave these times, in ms after the fault's signal. Each column is one
run. On separate machines (4 cores, TLS, clients behind a 40 ms round trip), the clocks were aligned by the fastest of 40 UDP round trips.

| | One machine: middle crashes | Middle pauses | Head pauses | Separate machines: head crashes | Head freezes |
| --- | --- | --- | --- | --- | --- |
| The evidence suffices | 2 | 18 | 41 | 4 | 93 |
| The command is submitted | 5 | 21 | 42 | 9 | 97 |
| It has committed | 9 | 27 | 46 | 17 | 106 |
| The head has the epoch | 11 | 29 | 49 | 21 | 110 |
| The epoch is active | 17 | 36 | 54 | 47 | 132 |
| Clients get the new head, first to last | | | 49 to 130 | 43 to 216 | 131 to 244 |
| Worst wait | 19 | 34 | 59 | 335 | 336 |

On one machine a reconfiguration takes 12 to 17 ms after its evidence, in about ten steps of 0.5 to 2 ms and a Raft commit of 4. The worst append was sent
about 3 ms before the fault. So the targets of 15 and 20 ms cannot be met while a commit precedes each epoch, whatever the timeout. Epochs that are authorized
in advance would avoid it, but need a second recovery path, and were not built.

| Finding | Change |
| --- | --- |
| A silent head was removed after three timeouts, which was 70 to 100 ms on separate machines. | Two timeouts plus `failure-timeout`: 30 to 55 ms in the later traces. |
| The new head sent 2,000 route answers while it received 1,300 resent appends, and a resend took up to 190 ms. | The other follower answers, at twice the rate: a resend took 50 to 115 ms. |
| A distant client reported a late append after three round trips. | It reports after about one and a half. |
| Scanning 2,000 polls delayed the epoch by up to 1.3 ms. | Polls that need an immediate answer have a map of their own. |
| Without a standby, a silent member counted as the chain's learner for 500 ms, and no spare was recruited. | The chain is short for 240 to 290 ms instead of 530 to 610. |

These changes were measured only together, in alternating runs on the same machines. The new commit also has the other changes of the same hour.

| Worst wait in ms | `a02b78f9` | After |
| --- | --- | --- |
| `depot-link.json`, head crashes | 285, 303, 328 | 222, 264, 261 |
| Its next head freezes | 299, 322, 305 | 202, 279, 272 |
| `failover-short.json`, middle pauses | 54, 47, 31, 42, 35 | 45, 31, 30, 38, 31 |
| Middle crashes | 54, 44, 41, 50, 38 | 24, 32, 23, 36, 27 |
| Tail is cut off | 50, 45, 40, 37, 42 | 37, 40, 42, 32, 38 |
| Middle's disk stalls | 68, 40, 32, 37, 38 | 36, 31, 30, 32, 40 |
| Head crashes | 249, 49, 63, 115, 46 | 91, 47, 34, 67, 50 |
| Head pauses | 319, 79, 67, 114, 70 | 95, 66, 68, 68, 96 |

The host was contended during the first two runs of `a02b78f9` and the first of the other commit. Only the crash of a middle differs by more than the noise there.

**A middle's crash had become slower than in 1.0.0 in the load generator, not in the servers.** The worst wait came about 100 ms after the fault, when the
kernel closed the 2,000 standby connections. A flight recording showed class loading and dozens of deoptimizations on threads that each serve 250 clients.
With only the quick compiler, the worst wait was 29, 22 and 26 ms instead of 41, 47 and 44. `bench` now runs such generators that way, which changes the measurement.

| Rejected | Result |
| --- | --- |
| `failure-timeout=5ms` | Middle pauses: 32, 34 and 41 ms against 37, 34 and 37. The measured tail already kept the timeout above the floor. |
| Separate timeouts for the network and the disk | Not built. On separate machines both reach 10 to 20 ms every few seconds. |
| Lower compile thresholds in nodes | No difference in one trace on each kind of machine |
| An 8-core machine for the whole cluster | Its steady p99 was 18 to 48 ms in the first two runs, which hides these effects. |

## Details behind docs/membership.md (1.2.0)

### The next epoch

`LogPlanner.planLog` is a function of one log's record and the reports about it.

1. [Faulty members](../docs/failure-detection.md) leave. The head stays if it can. Otherwise a member that knows each client's highest request id and has been
   in every epoch since the last active one or since its last synced marker, without a restart, becomes head: the second
   member, unless it is slow, is still copying, or has clearly less [headroom](../docs/placement.md#heads) than another.
2. Learners that have caught up and [would not delay the chain](../docs/failure-detection.md#readmission) join at the tail,
   as `SYNCING` unless they hold the whole log. Half of the nodes must first have synced a [catalog](../docs/controllers.md#after-most-controllers-restart) from after their listing.
3. A member that is stopping or has a full disk leaves as soon as `min_chain_length` others remain.
   A member that is draining, being moved or not making progress with its copy leaves after it has
   been replaced, so a chain can be one member longer for the time of a copy. It also stays while the log needs it because
   other members are in maintenance. The last member with the whole log is never surplus. If its disk is full, it stays and serves
   reads, and appends get `DISK_FULL` until it has space or another member has copied the log. If it fails, a full holder that can catch up replaces it.
4. No chain gets fewer than `min_chain_length` members, or fewer than `min_sites` [sites](../docs/sites.md). Until a learner is ready, dead members stay
   listed, and only the head changes so that learners have a source.

A member becomes `SERVING` when it reports that it is complete and misses no range.
