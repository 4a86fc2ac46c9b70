# File layout: shared data files, written once

Unless a section says otherwise: one 32-core AMD EPYC virtual machine, one virtual disk, ext4, `fdatasync` after every round. The machine was shared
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
measured: a slow disk has larger rounds, so it would turn off where it gains most. The third rule was a rate below 32 MiB/s.

### Zero-filling on dense nodes

A C program writes 80 KiB and syncs, in a closed loop, on the 32-core machine and two 4-core ones. Mean ms a round:

| | Preallocated | With 1 MiB of zeros when needed | Overwriting |
| --- | --- | --- | --- |
| Six writers | 0.93, 0.76, 1.06 | 0.55, 0.46, 0.83 | 0.43, 0.38, 0.56 |
| One writer | 0.31, 0.27, 0.40 | 0.17, 0.13, 0.23 | 0.15, 0.13, 0.19 |
| Device requests a round, the flush included | 3.6 to 4.1 | 2.2 | 2.1 |

So `aeb1854` filled at any rate, for at most a fifth of the writer's time. In the node that gained less. At 150,000 appends/s for 14 s
on a quiet 32-core machine, three alternating runs:

| | p50 ms | p99 ms | Disk writes |
| --- | --- | --- | --- |
| Filling after writes of up to 128 KiB | 6.0, 4.9, 4.8 | 15.2, 11.2, 11.1 | 944 to 984 MB/s |
| No filling | 5.8, 5.4, 5.2 | 12.0, 13.1, 10.7 | 550 MB/s |

At most 0.5 ms of p50 is not worth that bandwidth, above all on a disk with a burst allowance. The rule is now: after writes of up to
32 KiB, for at most a fifth of the writer's time.

## The layouts in the node

Commit `cc8abe3`, reverted by the next, gives the node the write path of each layout. None of them supports recovery. Recycled files
are written before the run, which is their best case. The per-log variant syncs its files in parallel but ends a round only when all
are synced, and also writes the shared file without a sync, so it overstates that layout's cost. Cells are append p50 / p99 in ms, one
for each run. The variants ran in turn.

| Layout | Dense | Sparse |
| --- | --- | --- |
| A buffered file for each log | 65 / 285 | 7.6 / 15.9, 10.4 / 21.9 |
| Direct journal, rewritten to per-log files | 4.8 / 15.0 | 8.0 / 18.7, 6.8 / 16.3 |
| Shared, buffered | 6.5 / 15.6, 6.5 / 18.4, 10.8 / 27.4 | 6.1 / 11.2, 7.4 / 14.4 |
| Shared, direct, preallocated | 2.9 / 6.8, 3.4 / 9.2, 4.8 / 13.8 | 7.0 / 15.4, 7.7 / 17.2 |
| Shared, direct, zero-filled | 3.2 / 10.2, 2.9 / 7.6, 3.9 / 9.7 | 6.5 / 13.8, 5.9 / 11.1 |
| Shared, direct, recycled | 2.6 / 6.5, 3.0 / 9.2, 4.1 / 14.9 | 7.1 / 16.2, 7.1 / 14.3 |

Dense is three nodes with 32 replicas each and 50,000 appends/s, on one 8-core machine. Sparse is one log at 6,000 appends/s on three
4-core machines, where the tunnel's five hops take most of the time and the differences are near the noise.

Shared direct files stay. Recycling gains 0.3 to 0.6 ms of p50 over preallocation on dense nodes, and nothing at p99. It was not
adopted: retention is off by default, and it needs a format change to be safe. A frame's checksum is salted with its file and position,
but a batch's is not. After a torn write, a new frame could be followed by an intact stale batch of the same length, so the frame
would have to include the batch's checksum.

Not built: starting the next round on the writer thread, without the core thread in between. That gap is about 0.25 ms of a 1.3 ms round.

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

### io_uring

Random direct reads of 8 KiB from a C program:

| | Reads/s | CPU µs a read |
| --- | --- | --- |
| 1, 8 and 32 blocking threads | 15,000; 51,000; 67,000 | 30 to 33 |
| One thread with 32 asynchronous reads | 83,000 | 5 |
| Four such threads | 100,000 | 12 |

Large reads reach 4.8 GB/s into a huge page and 2.9 GB/s into small pages. So with batches of 3 KB, the limit is about 300 MB/s for one
log in 32, and 600 MB/s for one in 8 by reading everything. No read strategy reaches 1 GB/s there.

The store now submits up to 16 requests with one call, on at most four rings. The C program used Linux AIO, which containers allow. It
was rejected without a measurement, because the kernel waits for an AIO context's teardown before it closes a crashed process's sockets.
`ScaleBenchmark` on a 4-core machine, batches of 3, one read of 1 MiB at a time, MB/s in alternating runs:

| Logs | Four blocking threads (`6ceb08c`) | io_uring, gaps up to 16 KiB | Gaps up to 48 KiB | The fallback without io_uring |
| --- | --- | --- | --- | --- |
| 1 | 599, 559, 818 | 604, 631, 686 | 659 | 459 |
| 8 | 65, 55, 63 | 105, 93, 88 | 136 | 29 |
| 32 | 59, 81, 79 | 91, 113, 127 | 86 | 31 |

The gap is now 32 KiB, which covers the second row. A subscription has six reads in flight, so it is faster than one of these. The fallback
has one request for each read, and so is half as fast as the threads that it replaced.

The fallback now gives its requests to a pool of 16 threads. `ScaleBenchmark` on 24 cores, MB/s in alternating runs:

| Logs | In turn | 16 threads | io_uring |
| --- | --- | --- | --- |
| 8 | 171 | 261 | 323 |
| 32 | 43, 32, 40, 38 | 183, 115, 121, 99 | 222, 119, 121, 123 |

io_uring is then at most a quarter faster. It stays for its processor time, 5 against 30 µs a request in the C program.

## A stall on the first append

Every build had one round of 90 to 140 ms. Linking `fallocate` through the foreign function API when the directory opens, and
not in the first round, cut the worst round to 15 to 30 ms.

## Details behind docs/storage-format.md (1.2.0)

### Data files

Data files use direct I/O where the file system has it. Records are packed: a write rewrites the earlier bytes of its first
4 KiB page unchanged from memory, and pads its last page with zeros. Like any log that appends through the page cache, this assumes that
a power loss leaves each sector with its old or its new content. A stream file is preallocated in steps of up to 16 MiB,
and is cut to its length when it has ended. A write of up to 32 KiB that reaches an unwritten page also zeroes the next 256 to
384 KiB, so that most syncs change no metadata. Zeros take at most 3.5 MB/s and a fifth of the writer's time.
Files are never recycled.

### Checkpoint

A checkpoint ends the open data files, so every data file is either covered by it or replayed from its start. One begins
after 256 MiB, 262,144 records, 350,000 entries or a full client cache, within 2 s of the creation or deletion of a log or the last write of a copy,
and within 30 s of a trim. That last delay grows to 50 ms for each data file, so that the files of a large store reach their full size. It
syncs the stream, the copy file, the new index, hint and client files and the directory, then itself, and only then deletes
what earlier checkpoints referred to. Appends continue meanwhile. Copies and trims count as durable only after a checkpoint.
