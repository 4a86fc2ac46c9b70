# File layout: shared data files, written once

All figures: one 32-core AMD EPYC virtual machine, one virtual disk, ext4, `fdatasync` after every round. The machine was shared
with builds and simulations (load average 20 to 55), so medians are usable and tails are noisy.

## Problem

The disk allows 8,000 to 24,000 syncs a second for all writers together. Six nodes with 32 replicas each want 192 independent
sync streams. A node with one replica wants the shortest possible sync.

## Layouts

`LayoutBenchmark` (storage tests) offers 1 KiB entries in an open loop for 2 s and times each from its intended arrival to its sync.
Two runs at commit `d1cd2e9`, which has no zero-filling. Latencies are in ms.

| Layout | Dense p50 | Dense p99 | Sparse p50 | Sparse p99 |
| --- | --- | --- | --- | --- |
| A buffered file for each log | 24.4, 29.1 | 65, 79 | 0.61, 0.67 | 2.3, 5.2 |
| Direct journal, rewritten to per-log files | 9.3, 12.4 | 36, 77 | 0.36, 0.36 | 1.4, 1.5 |
| Shared, buffered | 2.05, 1.72 | 7.0, 4.9 | 0.67, 0.56 | 3.9, 1.8 |
| Shared, direct, growing | 1.78, 1.32 | 7.3, 3.8 | 0.62, 0.36 | 2.4, 1.0 |
| **Shared, direct, preallocated** | 1.03, 1.41 | 3.1, 8.6 | 0.45, 0.34 | 20.7, 1.0 |
| Shared, direct, recycled | 0.57, 0.83 | 2.5, 2.3 | 0.30, 0.26 | 1.3, 48.5 |

Dense is 6 writers with 32 logs and 75,000 entries/s each (460 MB/s). The first two layouts did not keep up: 407 to 427 MB/s.
Sparse is one writer, one log and 6,000 entries/s.

Sharing decides the dense case, by a factor of 20. Direct against buffered and preallocated against growing are smaller, and the
second is within the noise of these runs. Preallocation stays because it also reserves the space. Recycling is the fastest, but a
log without retention has no file to recycle.

## Zero-filling

The first write to a preallocated page converts an extent, so its sync commits the ext4 journal. The writer gets most of the gain of
recycling by extending such a write with 256 KiB of zeros. That writes every page twice. Three alternating runs, p50 in ms:

| Load | Without | With |
| --- | --- | --- |
| 1,000/s | 0.50, 0.61, 1.04 | 0.48, 0.59, 0.46 |
| 6,000/s | 0.43, 0.44, 0.42 | 0.33, 0.32, 0.29 |
| 25,000/s | 0.51, 0.49, 0.95 | 0.33, 0.33, 0.40 |
| Dense, where it turns itself off | 1.15, 1.27, 1.16 | 1.39, 1.23, 1.13 |

p99 showed no difference above the noise. Two rules for when to fill were dropped. "After any write of at most 32 KiB" also fired
on dense nodes and raised p50 from 1.03 and 1.41 to 1.23 and 1.61. "While the average write is at most 8 KiB" (`42e2fcc`) was not
measured: a slow disk has larger rounds, so it would turn off where it gains most. The rule is now a rate below 32 MiB/s.

## Packed records

The first plan padded each round to 4 KiB. By arithmetic, a node that syncs one or two 1 KiB entries a round would then use two to
four times the space. Records are packed instead, and the last partial page is written again. The cost is 64 bytes of frame and 24
bytes of index for each batch.

## What sharing costs: reading one log

`ScaleBenchmark`, 1 GB of 1 KB entries, one read of 1 MiB at a time, direct I/O, one run each. The second column's runs had less
competition for the disk: appends, which did not change, went from 430-465 to 680-915 MB/s between them.

| Stored as | One request at a time, gaps up to 96 KiB | Four requests, gaps up to 16 KiB |
| --- | --- | --- |
| One log, batches of 250 | 606 MB/s | 1,101 MB/s |
| One log, batches of 2 | 484 MB/s | 920 MB/s |
| One of 32 interleaved logs, batches of 3 | 40 MB/s | 125 MB/s |

Reading through the gaps was a wrong guess: 40 MB/s of one log in 32 takes about 1.3 GB/s from the disk. A dense node still replays
and copies one log at the disk's rate of small reads. Rewriting ended files log by log would fix that and double the bytes written;
the journal row above shows what that does to appends. Copies are stored log by log, so a replacement does not inherit the interleaving.

## A stall on the first append

Every build had one round of 90 to 140 ms. Linking `fallocate` through the foreign function API when the directory opens, and
not in the first round, cut the worst round to 15 to 30 ms.
