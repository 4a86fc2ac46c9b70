# The store at the size of a 2 TB log

## Problem

A replica that 1.0.0 copied at 16 MB/s had 750,000 segments and checkpoints of 43 MB. Append p99 was 55 to 100 ms under retention and
241 ms during a trim. There were two causes: too many segments, and work on the core thread that was linear or quadratic in them.

## Fewer segments

Every checkpoint ends the open data files, and every copy write requested a checkpoint within 2 s. A copy now gets one when its file
is full, when it is idle for 2 s, or when it ends. At 16 MB/s that is one file in 16 s, so by arithmetic an eighth of the segments.
A crash then repeated at most one file of the copy.

Retention had the same effect more slowly: a trim requested a checkpoint within 30 s, which is 70 MB of an average log. That delay now
grows by 50 ms for each data file. A trim needs no prompt checkpoint, because a restart repeats it.

## Less work for each segment

| Option | Verdict |
| --- | --- |
| A balanced tree | Not built. A checkpoint's snapshot would traverse it, where a list is one array copy |
| Incremental checkpoints | Not built. 96,000 segments are 4.9 MB, twice, for each 256 MiB of data: 4% |
| **The list, changed in place** | Extending a segment replaces one element, and a trim removes one sublist |

A checkpoint now visits only the new runs, a search by time bisects, and a search by size starts at the oldest segment.
`ProductionSizeBenchmark` at 100%, append p99 in ms, three alternating runs on a quiet 32-core machine, synced:

| Phase | Before | After |
| --- | --- | --- |
| Steady | 4.7, 3.5, 1.9 | 6.1, 4.0, 3.4 |
| Retention and a search by time | 38, 33, 28 | 4.8, 9.7, 10.0 |
| Trim of half the log | 241, 254, 230 | 5.1, 1.2, 2.7 |
| Deletion of the replica | 62, 67, 52 | 5.9, 5.1, 4.1 |
| Copy, MB/s | 209, 423, 512 | 291, 501, 396 |

The copy rate did not change, against expectation: its batches have 250 entries, so the list shifted rarely. The retention phase has one
stall of 13 to 40 ms at every size. In phases of 3 s that one stall was the p99. A later run with the collector's log had a stall of that size in the steady
phase too, and whole nodes show no effect of retention: p99 was 0.94, 1.08 and 1.21 times the steady one.

## Deleting files

Deletions shared the checkpoint's queue, so the 8,000 files of a replica would have held back the next checkpoint and every copy. They now
have their own queue and take a tenth of its time. Each checkpoint lists the files that are still to be deleted, which is also how
recovery tells them from foreign files.

## A copied replica under retention

Twelve streams used to split a copy by halving it, so every file held twelve distant parts of the log. By reading, retention then frees no file until
half of the log is trimmed, and compaction rewrites the rest: a 2 TB replica would need 3 TB. The benchmark had that layout and trimmed half of it,
and I had not asked why no file was deleted. Streams now take adjacent stripes of a quarter file.

## A crash during a copy

A crash repeated the open copy file, up to 256 MiB. Ending that file after a sixty-fourth of the log was built first, and multiplied the files of a slow
copy. Recovery now reads the file instead, which costs at most one more file at startup.

## Deleting in smaller steps

Gigabytes of merged hints were deleted on the checkpoint's queue, and now take the deletion queue. With 500 million hints and a merge, the unpaced copy had one stall of
77 to 87 ms in three runs. It did not recur in three runs with this change, smaller steps and the node's collector options, which were not tried apart.
A probe beside the deletion of 1.5 GB never waited 13 ms, so the freeing of blocks was probably not its cause.

| Append p99 while a replica is deleted, three machines, ms | | | |
| --- | --- | --- | --- |
| Steps of 8 MiB | 5.3 | 6.0 | 7.2 |
| Steps of 2 MiB | 3.9 | 3.4 | 2.5 |

## Details behind docs/storage-format.md (1.2.0)

### Background work

| Work | Behaviour |
| --- | --- |
| Scrub | Every 10 s it looks for deleted files and opens 16 data files and their indexes. It verifies all files at 512 KiB/s, or faster if a pass would take more than 7 days |
| Trimming | Reads only the batches at the trim offset, and the exact size of what remains from the index. A replica outside its chain trims once a member has confirmed its history. One that lacks the last trimmed entry gets its timestamp and fingerprint from another holder |
| Deleting files | Data files that a checkpoint lists as obsolete are deleted one at a time, in a tenth of the time unless space is low |
| Compaction | Rewrites a file that is damaged, or less than half live and no longer shrinking. With less than 2 GiB free, also one that still shrinks. With less than 1.25 GiB, every file of which 1/16 is dead |
| [Erasure](../docs/operations.md#erasure) | Rewrites every file with a dead batch: after the deletion of a log, after a start, and otherwise after 24 hours |

#### Errors

| Error | Behaviour |
| --- | --- |
| Less than 1 GiB free, `space-reserve` included | The disk counts as full: appends are refused and copies wait. Appends in flight, markers, checkpoints and compaction continue |
| No space at all | The node releases 16 MiB of `space-reserve`, and repeats the operation after 50 ms |
| The query of the free space fails | A running node logs a warning, and adjusts the last result by the changes of its own files. A write that finds no space sets that estimate to 0. A starting node exits |
| No free descriptor, or a file cannot be opened for a write | The operation is repeated every 50 ms, with a warning after 5 s |
| A failed sync, or any other failed write | Final. Nothing later becomes durable, and the node stops |

At most 64 idle files are open. Memory grows by one segment for each log in each data file.
Logs that are appended to together are interleaved on disk, so one of many is replayed with small reads.

## Details behind docs/sizing.md (1.2.0)

### Logs of 2 TB

The extrapolation holds the file count constant, which is what memory and restart time depend on. A restart also replays
the last data file: with 256 MiB files it took 0.5 to 2.2 s.

A new id out of order reads about one page of each run of the client index. On that machine, with 300 million entries in three runs that
were evicted from the page cache every 50 ms, the store decided 11,000 to 15,000 such ids a second, and about 100,000 once they were cached.
On three 4-core machines with 5 to 13 runs and unfinished merges, it decided 2,600 to 4,000.

#### Failover and joins

`testing/bench/measure-aged-log PERCENTAGE --terms N --hints N` gives a local chain the offsets, files, segments and clients of a production log. Only
20 entries a segment exist, with empty payloads. It appends 6,000 entries of 1 KB a second, and kills the head three times; no node is a standby.
Each range covers two 8-core virtual machines, at commit `fba94539`. A third, on a busy host, was up to seven times slower, also with a new log.

| Share of 2 billion entries and 8,000 files | New log | 1% | 10% | 100% | 100% |
| --- | --- | --- | --- | --- | --- |
| Head changes; hints | | 100; 20 million | 1,000; 200 million | 10,000; 200 million | 1 million; none |
| Steady p99, ms | 3.5 to 8.0 | 4.4 to 5.2 | 5.4 to 7.7 | 6.9 to 8.4 | 4.5 to 5.2 |
| Worst append at the head's crash, ms | 36 to 176 | 48 to 143 | 30 to 315 | 40 to 212 | 70 to 248 |
| Time until three members, ms | 166 to 238 | 221 to 256 | 224 to 609 | 258 to 469 | 1,376 to 2,320 |

Epochs with an unchanged head add nothing to the history, unless release 1.0.0 wrote them. The disks were too small for 2 billion hints.

#### Appends during background work

`ProductionSizeBenchmark DIRECTORY PERCENTAGE TERMS HINTS 10`, in the `storage` tests, puts the same state and load on the store alone. Latency ends at the
store's sync. Each range covers three 4-core virtual machines, with the node's collector options.

| Share of 2 TB; hints | 1%; 20 million | 10%; 200 million | 100%; 500 million |
| --- | --- | --- | --- |
| Steady, p99 in ms | 0.8 to 2.4 | 1.0 to 2.1 | 2.3 to 4.2, beside a merge of hints |
| With retention and a search by time each second | 0.8 to 4.3 | 1.1 to 3.3 | 1.5 to 3.2 |
| While half of the log is trimmed | 0.8 to 4.0 | 1.0 to 3.6 | 1.1 to 2.2 |
| While the replica is deleted | 2.5 to 3.9 | 3.1 to 4.4 | 2.2 to 5.3 |
| While 1 GB is copied without pacing | 8.6 to 11 | 8.6 to 13 | 8.7 to 14 |
| Rate of that copy in MB/s | 302 to 538 | 322 to 477 | 327 to 479 |

Each phase lasts 10 s and only eight files have their full size, so the table does not show the cost of freeing 2 TB.

#### Controllers

Controllers see no client and no entry. Their load is up to ten polls a second from each busy node and 2.5 from each idle one, all to the leader. Run five:
[controllers.md](../docs/controllers.md#why-five) says why.
