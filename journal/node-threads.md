# The node's threads, their pacing and the collector

**Problem.** The targets at 150,000 appends/s are 44 µs of server CPU per append and a p99 of 5 ms. Both are missed.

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

Not tried: more than two client loops, replies from the tail, G1, and coalescing deliveries across syncs.
