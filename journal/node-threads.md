# The node's threads, their pacing and the collector

**Problem.** The targets at 150,000 appends/s are 44 µs of server CPU per append and a p99 of 5 ms. Both are missed.

The sections up to "What failed" were measured before [a defect of the class cache](jit-and-class-cache.md) was found, so the
serial collector's figures in them are those of unoptimized code. "Second round" has the present choices.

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
