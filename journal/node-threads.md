# The node's threads, their pacing and the collector

**Problem.** The targets at 150,000 appends/s are 44 µs of server CPU per append and a p99 of 5 ms. Both are missed.

The sections up to "What failed" were measured before [a defect of the class cache](jit-and-class-cache.md) was found, so the
serial collector's figures in them are those of unoptimized code. "Second round" and "Third round" have the present choices.

All figures come from a 32-vCPU AMD EPYC VM with one virtual ext4 disk, and `steady.json`'s cluster and clients, with
every member syncing and the generators on the same VM. The VM was otherwise idle unless marked. Each figure is **one**
window of 3 or 4 s, and windows of one run follow each other while the JIT still compiles, so differences under about
10% mean nothing. The sweeps with the serial collector skipped the read-back, so they say nothing about correctness.

## Roofline

CPU time from a C program, on the VM while it was shared:

| Operation | µs |
| --- | --- |
| Wake a thread through an eventfd; sleep on a timer | 27; 36 |
| Read a 1 KiB request; send a 25-byte reply that wakes nobody | 2.4; 8.6 |
| Send and receive 32 KiB | 9.8 |
| Write and sync 64 KiB: preallocated blocks; written blocks | 153; 53 |

With three tailing readers and about four entries a batch, an append costs one read and up to 1.75 sends, which is 17 µs.
Syncs add 6 µs, and each wake-up per append another 27. Six writers at 80 MB/s each take 0.82 ms a sync at p50 and
1.8 ms at p99. An append waits for the head's running sync, a member's running sync, and that member's next one.

Measured at 150,000/s: the client loops use 6 cores (three quarters in the kernel), the core loops 3.4, the writers 0.9 and
the JIT 0.7 to 1.1. In a profile on the shared VM, `send` was 42% of a client loop and `recv` 10%. No Java method passed
6% of its thread.

## Pacing

A loaded loop starts an iteration at most once per interval. Cells are CPU µs per append, and p50 in ms.

| Core / client interval in µs | ZGC | Serial, two runs (the second with `O_DSYNC`) |
| --- | --- | --- |
| none | 82, 16.1 (another run: 81, 4.8) | |
| 150 / 250 | 82, 8.2 | |
| 250 / 400 | 74, 8.2 (another run: 76, 5.4) | 80, 6.4; 77, 5.8 |
| 400 / 400 | 77, 7.5 | |
| 500 / 500 | | 78, 7.1; 78, 6.9 |
| 600 / 600 | 68, 7.3 | |
| 800 / 800 | | 66, 7.9; 64, 7.9 |

I expected pacing to halve the CPU. It cut the client loops' context switches from 59,000/s to about 20,000/s, but saves
only 5% at 500 µs and 20% at 800 µs, and adds 2 to 3 ms to the best unpaced p50. The probable reason is that a send on
loopback also pays for waking the generator's thread. The choice is 500 µs, above 8,000 entries/s on a loop; the sweeps
used half that threshold. Pacing's effect on p99 is unknown, because generator stalls set the p99 of the unpaced windows.

## Collector

| Flags | p99 ms at 150,000/s | At 250,000/s | RSS MiB |
| --- | --- | --- | --- |
| Serial, 64 MiB young, unpaced (`baseline`) | 272 | 186,000/s held | 1,100 to 2,300 |
| ZGC, 1 GiB pretouched, paced | 12 to 199, the worst from generator stalls | p99 59 ms | 1,200 to 2,100 |
| Serial, 512 MiB young, huge pages, paced (chosen) | 15 to 20; 58 to 74 in the first 5 s | p99 29 and 38 ms | 955 |

The young size and huge pages were not measured apart. At 400,000/s offered, two runs acknowledged 320,000 and 332,000/s.

## Confirmation

Commit `67e293b` (pacing, the chosen flags, and one client chunk at a time in the core's queue) against its parent, in
alternating runs with the full check: 10 s at 50,000/s, 5 s at 150,000/s, and then 6 s and 3 s measured. No completed run
had a violation or a removal in those phases. The parent's first run was still reconfiguring when it was stopped at 72 s.

| | Parent | `67e293b` |
| --- | --- | --- |
| 150,000/s: p50 ms | 15.4, 12.6 | 11.5, 9.3, 8.2 |
| 150,000/s: p99 ms | 71, 45 | 34, 23, 18 |
| 150,000/s: CPU µs per append | 88, 91 | 87, 91, 91 |
| 250,000/s: p99 ms | 125, 212 | 138, 100, 49 |
| 250,000/s: CPU µs per append | 52, 53 | 54, 56, 56 |

The latency gain at 150,000/s holds. **No CPU gain is confirmed**, and pacing alone has no confirmed benefit. These runs
had more generator threads than the sweeps, and are slower and costlier than the sweeps' figures.

## What failed

| Attempt | Result |
| --- | --- |
| `O_DSYNC` in place of `fdatasync` | 0.78 against 0.82 ms a sync, and no change end to end |
| Two syncs in flight on each node (C program) | 1.4 ms a sync at the same rate of syncs: the disk is the queue |
| `FALLOC_FL_WRITE_ZEROES`, to get the 0.33 ms of an overwrite | not supported by this disk |
| One client loop in place of two | 69 against 78 µs, but the loop saturates: p99 108 to 274 ms |

## Second round

An otherwise idle VM of the same kind. *Instrumented* figures come from a throwaway build with stage timers and settings that
change during a run. Each is one window of 2.5 s **without the history check**. Steal time was 0.1 to 6 cores and moved p50 from
6 to 14 ms by itself, more than most settings, so only windows with less than 1.5 cores of steal are quoted.

### Where an append's time goes

Instrumented means at 150,000/s with G1, in ms. "Core" and "client" are the pacing intervals in µs.

| Stage | Core 500, client 500 | Unpaced | Core 250, client 500, short slice | Core unpaced, seal at once, short slice |
| --- | --- | --- | --- | --- |
| Read to core | 0.36 | 0.14 | 0.24 | 0.19 |
| First entry to seal: the head's running sync | 0.92 | 0.91 | 0.84 | 0.04 |
| Seal to commit | 4.78 | 3.70 | 3.74 | 4.00 |
| Commit to client loop, and its sends | 0.55 | 0.29 | 0.53 | 0.58 |
| One round of the writer; its write and sync | 1.53; 1.12 | 1.31; 1.12 | 1.31; 1.05 | 1.44; 1.24 |
| Append p50; p99 | 6.8; 13.2 | 5.3; 15.7 | 5.7; 11.6 | 5.4; 14.5 |
| CPU µs per append | 69 | 82 | 74 | 83 |

Seal to commit is the slowest member's running round, its next round, and three hops. The rounds are slow because the virtual
disk serves one request at a time: one writer syncs 8 KiB in 0.27 ms, and six writers of 96 KiB take 1.07 ms each, or 0.75 ms
if they overwrite. No setting comes near a p99 of 5 ms. The third column was chosen for its p99, at 5 µs more CPU.

### Changes

| Change | Why | Evidence for it alone |
| --- | --- | --- |
| G1, tenuring threshold 1 | Serial paused 8 to 72 ms, and under overload nodes fell silent for 0.5 s, probably in full collections | Instrumented: pauses of 5 to 16 ms, 69 µs, p99 13 ms. ZGC: 72 µs, p99 15 ms |
| The cache grows eightfold for a late reader | A reader 200 ms late caused 21,000 disk reads/s and never caught up | Delivery p99 at 250,000/s: 7 to 13 s in instrumented runs without it; 0.2, 0.5 and 3.0 s with it. Not alternated |
| 100 µs time slice for the core and storage threads | Six writers spent 0.8 cores in run queues | Instrumented: 0.4 cores, p50 7.8 to 7.5 ms |
| Write buffer in a huge page | Fewer segments for each write | C program, six writers of 512 KiB, one run: 1,185 against 1,342 MB/s, with another preallocation |
| Client loops by processor count | Two loops held 74,000 to 83,000/s on one log, on a shared VM | Seven hold 200,000/s. Six nodes keep two each: four gave p50 5.4 against 6.4 ms, but 88 against 77 µs |
| A batch's offsets in fields | One cache miss less in each search | Not measured |

Together they were confirmed against `61a10db` with the class cache's defect turned off, alternating, with the full check, on a
busy host. `9da6344` also has other changes of the same hour.

| 150,000/s for 5 s | p50 ms | p99 ms | CPU µs per append |
| --- | --- | --- | --- |
| Before | 16.0, 11.1, 14.5 | 95, 52, 75 | 69, 71, 69 |
| `9da6344` | 23.8, 9.7, 8.1 | 256, 28, 19 | 73, 74, 76 |

The first run of `9da6344` lost 185 s of CPU time to the host, and the others 72 and 36 s; the runs before lost 80 to 100 s each.
So the latency gain is likely and not proven, and it costs 5 µs.

### What failed, or was not built

| Attempt | Result |
| --- | --- |
| Pinning each loop to a processor (before the class cache's fix) | 80 against 86 µs, p99 21 against 17 ms |
| Sealing a batch at once | The wait moves to the next stage: 0.3 ms gained for 9 µs |
| Short slices for client loops and generators too (likewise) | p99 17 to 18 against 13 ms |
| Intervals of 1 ms at 250,000/s | p99 82 to 96 against 118 to 709 ms, but always in a later, warmer window. Not adopted; worth an alternating run |
| Parallel or G1 collector, or a 4 GiB heap, in the generator | No gain |
| Preallocating a whole file at once (C program) | 1.28 against 1.07 ms a sync |

At 250,000/s the loops and generators spend 9 to 10 cores in run queues, although they run on only about 21 of 32. At the start
of a cold run, a core thread spent up to 320 of 400 ms in a run queue, which explains the removals in a run's first seconds.

Not built: replies from the tail, which would save one hop of about 0.3 ms; recycled files in the node, which only a log with
retention could use; acknowledgements that bypass Netty's pipeline, which is a sixth of their cost. Buffered against direct I/O was
measured only [in the storage benchmark](storage-layout.md), and none of these settings was compared on separate machines.

## Bounding the client loop's responses

A client loop now encodes all pending responses in each iteration ([many-processes.md](many-processes.md)). In three alternating
runs of `average.json`, p99 was 26, 16 and 15 ms before and 19, 17 and 16 ms after, at 71 to 74 µs an append: no change.
Its effect under overload was not measured.

## Third round

Commits `418d95d`, `c44dcf2` and `fda2848` hold the switches and the driver script, `ablate.py`. Variants ran in turn, three
times, on the 32-vCPU VM at 150,000/s, and cells list the runs in order. A dagger marks a run that lost over 50 s of CPU time
to the host. Steal time raises latency and *lowers* CPU per append, because batches grow, so compare only like with like.

### Each earlier change alone

The first four variants were switched inside one run, in the order ABCDEEDCBA, with 2 s a window. A cell is the mean of a
run's two windows. All runs had the history check.

| `418d95d` | p50 ms | p99 ms | CPU µs | Decision |
| --- | --- | --- | --- | --- |
| Unchanged | 12.1†, 7.8†, 5.9 | 29†, 23†, 13 | 70, 74, 77 | |
| No short time slice | 12.3†, 7.7†, 6.1 | 25†, 15†, 12 | 69, 73, 76 | No gain: **deleted**. Not measured under overload |
| Write buffer in small pages | 13.9†, 7.6†, 6.3 | 38†, 16†, 12 | 68, 72, 74 | No gain here; kept for bulk writes |
| Core unpaced | 11.2†, 7.7†, 5.9 | 23†, 16†, 12 | 72, 76, 80 | 250 µs saves 2 to 3 µs: kept |
| Core at 500 µs | 12.7†, 7.9†, 6.7 | 25†, 16†, 12 | 66, 70, 72 | Saves 4 µs more, for up to 0.8 ms |

Six writers of 512 KiB direct writes, with a sync after every second one, reached 1,310 to 1,876 MB/s from a huge page and 943 to
1,256 MB/s from small pages, in six alternating pairs of 0.5 s.

The other variants were separate runs, with 5 s at 150,000/s and 4 s at 250,000/s.

| `418d95d` | p99 ms | CPU µs | At 250,000/s: p99 ms | Delivery p99 ms |
| --- | --- | --- | --- | --- |
| Unchanged: G1, two client loops | 134†, 23, 14 | 66, 76, 80 | 586†, 111, 103 | 2,851†, 141, 274 |
| Serial | 27, 23†, 15 | 75, 73, 77 | | |
| ZGC (the benchmark's time limit ended the second run) | 19†, 10 | 75, 79 | | |
| Four client loops | 214†, 46, 20 | 70, 78, 88 | 500†, 140, 46 | 1,901†, 195, 75 |
| No cache growth for late readers | 43†, 25†, 13 | 73, 75, 80 | 130†, 97†, 36 | 342†, 141†, 37 |

G1 gains nothing over Serial at this rate. It stays because it needs no full collection: Serial paused 96 ms for one on a
nearly empty heap. **The cache growth showed no gain**, and its runs were the worse ones. It acts only on a reader that is over
100 ms late, which the runs without it seldom had, so they do not refute the second round's collapse. It stays, unconfirmed.

### Profile

Shares of the nodes' CPU time, from async-profiler with kernel stacks, on a shared VM.

| Threads | Share | Of which |
| --- | --- | --- |
| Client loops | 49% | Sends 27, receives 5, epoll and sleeping 5, Netty's outbound path and buffers 5, its inbound path 3 |
| Core | 32% | Peer sockets 9, sleeping and waking 4; no Java method above 2 |
| Writer | 10% | |
| JIT compilers | 6% | |

Socket calls, wake-ups and the writer are 60%, or 44 µs: the whole target. A loopback send includes the receiver's TCP
input and its wake-up. Three guesses were wrong: heartbeats and the wake-up task of each response chunk take under 1% each,
and neither `epoll_ctl` nor a second `recv` for each request stands out. ACK packets sent from `recv` take 3%, mostly on
the peer connections, which carry data in one direction. Sharing a connection between both directions was not built.

### Changes

These runs skipped the history check, and measured 7 s after 9 s of warm-up. "Other" is the CPU per append outside the loops and
the storage threads, which is mostly the JIT.

| `c44dcf2` | p50 ms | p99 ms | CPU µs | Other µs |
| --- | --- | --- | --- | --- |
| Before | 13.1†, 5.9, 6.0 | 40†, 14, 21 | 71, 77, 80 | 7.1, 6.3, 8.7 |
| Direct acknowledgements and limited inlining (**chosen**) | 12.9†, 7.2, 6.6 | 48†, 16, 14 | 67, 74, 76 | 4.0, 3.6, 3.4 |
| and a young generation of 1 GiB | 18.6†, 6.0, 5.6 | 61†, 15, 14 | 65, 76, 76 | 4.1, 3.4, 3.2 |
| and Shenandoah in place of G1 | 14.1†, 6.0, 5.6 | 37†, 12, 11 | 70, 78, 79 | 6.0, 5.1, 5.0 |

The generators had limited inlining too. That alone changed nothing (last table), so they keep the defaults.
The two chosen changes save 3 to 5 µs and **no latency**. Each alone, on 8-vCPU VMs with three nodes at 20,000/s:

- **Limited inlining.** The nodes' other CPU time until the end of the warm-up was 33, 33, 35 and 36 s against 54, 57, 58 and
  50 s, and the loops became about 2% slower. Tighter limits saved no more. Without C2 the loops were 16% slower.
- **Direct acknowledgements** (`DirectSender`). On the two VMs with little steal time the client loops took 64, 67, 65 and
  68 µs against 71, 68, 68 and 68. On 32 vCPUs they are unchanged in total: the gain only pays for the limited inlining.

**The heap is fixed at 2 GiB.** Under overload G1 had paused for 130 to 1,280 ms, each time to touch the memory of an expansion.
With a fixed heap, and 1 GiB of it young, three nodes at four times their saturation rate paused at most 59 ms, in one run.
It costs 1 GiB of RSS.

With 14 s measured and the collector's first, long pauses mostly past:

| `fda2848` | p50 ms | p99 ms | CPU µs | Disk MB/s |
| --- | --- | --- | --- | --- |
| Zero fill after writes of up to 128 KiB | 6.0, 4.9, 4.8 | 15.2, 11.2, 11.1 | 75, 75, 74 | 944 to 984 |
| and Shenandoah | 5.3, 5.0, 5.0 | 11.1, 10.3, 10.6 | 78, 78, 76 | 979 to 988 |
| No zero fill | 5.8, 5.4, 5.2 | 12.0, 13.1, 10.7 | 75, 75, 74 | 548 to 556 |
| and a young generation of 1 GiB | 5.4, 5.2, 5.1 | 13.8, 10.8, 11.6 | 75, 75, 74 | 551 to 556 |
| and limited inlining in the generators, at 512 MiB | 5.3, 5.5, 5.0 | 12.5, 12.0, 10.6 | 74, 74, 74 | 551 to 562 |

The fill gains 0.4 ms of p50 for more than twice the disk's sustained bandwidth, so it now ends at writes of 32 KiB.
I expected G1's pauses of 5 to 16 ms to decide the p99. They add 1 to 3 ms: with Shenandoah's pauses of 1 ms it is still above 10.

### What failed

| Attempt | Result |
| --- | --- |
| Shenandoah | 1 to 3 ms less p99 for 3 µs. On 8 vCPUs, one run each: 65,000 against 76,000/s under overload, with 16 removals against none, and 26,000 against 32,000 bulk appends/s. Its generational mode was no better |
| Two GC threads | Pauses of 9 to 37 ms against 6 to 31 on 8 vCPUs. About 20 MB survive a collection, mostly the batch cache; one thread copies that in 9 ms, but took 61 and 32 ms for the two collections after the clients connected |
| Tenuring threshold 0 | Pauses of 10 to 12 ms against 10 to 18; p99 12.5 and 12.7 ms, with more generator threads |
| Three client loops; a client interval of 250 µs | 6 and 3 µs more, up to 0.5 ms less p50, no gain in p99 (two runs each) |
| Compact object headers; no uncommon traps | No change in the loops' CPU time on 8 vCPUs |
| Shenandoah with huge pages in the generators | No change |
| Netty's io_uring transport | **Not measured**: links between nodes kept breaking, and I did not find the cause. System call entry and JNI, which batching would save, are under 3% of the profile |

### Open questions

[The fourth round](#fourth-round) answers the one about `overload`.
Three single runs at `a400327` were worse than single runs at `241e65d` or shortly before it. They were not alternated, and the first
two lost 9% and 5% of the machine to the host.

| Workload | Earlier | `a400327` | Changes that could explain it |
| --- | --- | --- | --- |
| `peak`, before the disk slows | 400,000/s | 291,000 to 368,000/s | No short time slice; limited inlining; flushes within a long client iteration |
| `overload` | 447,000/s, 39 unnecessary removals | 319,000/s, 4 | The same |
| `cold-reads`: append p50, p99 | 5.5, 17 ms | 11, 25 ms | Faster replays, 732 against 600 MB/s, on the same disk |

Workloads that were not run again had these figures at the earlier commits:

| Workload | Acknowledged/s | p50, p99 ms |
| --- | --- | --- |
| `tiny-payloads`; closed loop | 299,503; 2,559,084 | 5.1, 15; 12, 27 |
| `large-payloads` | 299 | 6.1, 18 |
| `shuffled-ids` | 100,007 | 5.8, 13 |
| `sparse-ids`, with a busy host and 21 unnecessary removals | 99,871 | 4.9, 432 |
| Kafka with `flush.messages=1` | Saturated at 4,500 | p99 13 at 500/s, 54 at 2,500/s |

## Fourth round

These runs had 24 of the VM's 32 vCPUs, with builds on the others, and the full history check.

### The suspected regression was steal time

`overload.json` with an overload of 4 s, alternating. Steal is the CPU time that the host took during a whole run of about 40 s.

| Pair | `b736bed`: appends/s | Steal s | `19c206d`: appends/s | Steal s |
| --- | --- | --- | --- | --- |
| 1 | 328,666 | 39 | 380,496 | 18 |
| 2 | 438,140 | 0 | 470,334 | 0 |
| 3 | 448,219 | 0 | 437,414 | 0 |

The unchanged file gave 455,141/s at `19c206d` with 1 s of steal, and 315,552/s at `610a5ee` with 53 s. Those match the two figures that had
raised the suspicion. The generators ran 1.5 to 6.7 s late, so the rate is that of the whole machine and not of the nodes.
`peak` and `cold-reads` were not alternated.

### Removals at the start of an overload

The run with 1 s of steal had 4 unnecessary removals, all in one decision 0.95 s into the overload. A trace showed round trips to one busy node
rising from under 12 ms to 38, 42 and then 95 ms within 150 ms. The silence timeout needed delays in two different seconds, so it was still
75 ms. The shortened runs had hidden this, because their overload began within the longer timeout of a new process.

A single delay now counts for 250 to 500 ms, which would have given that trace timeouts of 114 and 126 ms. **The gain is not confirmed**:
the host was busy afterwards, which raises the timeouts anyway, and neither version removed a member in three alternating pairs.
Pauses, a partition and a stalled disk still cost 95 to 126 ms. A disk that stalled within 8 s of two pauses cost 330 ms, and 328 ms before the change.

### Without a result

- That run also had one full collection of 75 ms. G1 starts no marking while mixed collections remain, and each of those promoted
  200 MB. One run with `G1MixedGCCountTarget=2` had none, but neither had one without it. The run with it reached 284,057/s with 42 s of
  steal, and removed a member as `DISK_STALLED` in its first second.
- A new profile of `average.json` matches the third round's: sends take 24% of the CPU time, the JIT 8%, epoll 8%, writes and syncs 7% and
  receives 6%. The costliest computation, `ClientTable.findSlot`, takes 1%. Nothing was changed.

## Release figures

`results-1.0/performance.md` has the runs of 657c7d1. From `300-processes` on, an idle cluster of one node and three controllers ran beside them, for
[the controllers' memory](controller-raft.md#memory). Several figures are worse than those of 65fc8c9 and a400327. The host took more time and
Kafka was slower too, but the commits were not alternated, so a regression is not ruled out.

| Workload | Earlier, with at most 6% steal | 657c7d1 |
| --- | --- | --- |
| `compare`, median p99 at 50,000, 100,000, 150,000 and 250,000/s | 5.4, 9.4, 12, 30 ms | 7.5, 12.5, 20, 99 ms |
| The same for Kafka | 25, 67, 238, 889 ms | 47, 362, 2,818, 4,391 ms |
| `average`, median p99 and CPU | 13.5 ms, 74 µs | 14.9 ms, 73 µs |
| `bulk`, first phase | 801 MB/s | 711 MB/s |
| `low-rate`, p50 at 100 and 1,000/s | 1.3, 3.0 ms | 2.0, 1.8 ms |
| `many-logs`, `heavy-skew`, `cold-reads`, `replay`: p99 | 35, 11, 25, 8.3 ms | Not comparable: 11 to 28% steal |
| `bursts`, `fan-out`, `long-chains`: p99 | 13, 11, 10 ms | Not comparable: 31 to 34% steal |

## Details behind docs/operations.md (1.2.0)

### Configuration

| Node key | Default | Meaning |
| --- | --- | --- |
| `liveness-connections` | `true` | Two threads with private descriptor tables hold idle connections from the peers, which close as soon as this process crashes. That depends on JVM internals. With `false`, peers detect a crash by `failure-timeout` or by the close of the other connections. |
| `oversubscribed` | `false` | For a test machine with more nodes than processors: fewer wake-ups and half the disk writes, for tens of milliseconds of latency. |
| `round-interval` | `2ms` | With over 128 connections appending within 100 ms, and up to 12,000 appends/s, the time between two polls of the client sockets. A longer one saves CPU time and adds half its length to an append. `0` turns rounds off. |

## Details behind docs/architecture.md (1.2.0)

### Threads of a node

One **core thread** owns all replicas, the connections to other members and the timers, so the protocol has
no locks. Handshake threads accept and authenticate clients. Client loops decode and check requests and pass them to it in groups, [every 2 ms](../docs/operations.md#configuration) under a moderate load from many connections. One writer thread writes and
syncs for all logs together. Disk reads, copies, checkpoints and [echoes](../docs/failure-detection.md#busy-or-stopped) have threads of their own. Two more threads each hold an idle
connection to every peer, which closes as soon as the process crashes (`SocketHolder`).

For about 2 s after it starts, a node also runs a private three-node cluster with a gateway in memory, on loopback ports of
its own (`server.warmup`). That compiles the code that it needs when it first joins a chain or becomes head.
