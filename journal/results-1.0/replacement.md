# Replacement and replay

A spare joins a chain at the end of the log, and then copies the older entries from the other members.
[architecture.md](../../docs/architecture.md#a-copy) has the steps. This page covers how copies and reads from disk share a node with
appends, and how fast they are. [The journal](../copy-pacing.md) has the options that were tried.

`chainlog cluster status` shows each copy's progress and what blocks it. `chainlog cluster set-copy-limit SIZE` caps each
replica's copy; there is no cap by default. A copy resumes after a crash of a source or of the target.

## Pacing

Each node has one *paced rate*. It starts at 200 MB/s, and rises while a sync plus a round trip between members takes less than
1.8 times its undisturbed time plus 0.5 ms. Otherwise it falls, down to 16 MB/s. All nodes pause their paced transfers together, for
100 ms every 3 s of the wall clock, to measure the undisturbed time.

| Traffic | Limit |
| --- | --- |
| Reads from the cache, and reads of less than 32 KiB | None |
| A copy | The target's paced rate, which also falls when a source is delayed. A window of 256 KiB to 6 MiB keeps the network's queue short |
| A subscription that reads from disk | The paced rate. A node that serves a copy slows its readers first |
| The same, less than 60 s behind | Also three times its log's append rate, so it catches up on a loaded node |
| A larger `Read` request, such as an HTTP page | The paced rate. After 2 s of waiting it is refused as `OVERLOADED`, which the Java client retries |

On a node at the 16 MB/s floor, readers that are more than 60 s behind do not catch up if their logs together grow faster than that.

## Measurements

Commit 65fc8c9, on AMD EPYC virtual machines with one virtual ext4 disk each. Every member syncs, and data is read and written with
direct I/O. Each row is one run, and none had a violation. The hosts were shared, and a machine lost up to two cores to
its host. Bold figures miss their target.

### Copies

The middle of a log with 6,000 appends/s is killed. The targets are a full-length chain within 3 s, at most 1.05 times the log's
bytes, 80% of the hardware's limit without a cap, and at most twice the steady append p99. On one machine the chain had its full
length 1.6 to 1.7 s after the kill, and on separate ones 0.8 to 1.3 s after the removal. The copies on separate machines moved 1.00
times the missing bytes.

```sh
bin/chainlog bench --workload testing/bench/workloads/unlimited-copy.json --report report.json
bin/chainlog bench --workload testing/bench/workloads/replacement.json --report report.json    # 200 MB/s, with a replaying reader
storage/measure_copy_limit.py disk /data              # the disk's concurrent read and synced write rate
storage/measure_copy_limit.py receive 0.0.0.0:7600    # the network's rate; on both sources: send TARGET:7600
```

| Machines | Cap | Copied | Hardware's limit, MB/s | Copy, MB/s | Append p99 before, during; ms |
| --- | --- | --- | --- | --- | --- |
| One of 32 cores | None | 4.7 GB | 1,045 | **426, 41%** | 9.3, 15.2 |
| One of 8 cores | None | 4.7 GB | 2,583 | **710, 27%** | 5.2, **12.0** |
| | | | | **631, 24%** | 6.4, **13.7** |
| | | | | **415, 16%** | 12.7, 20.1 |
| Four of 4 cores | None | 4.3 GB | 120 | **70, 58%** | 24.6, 32.8 |
| | | | 186 | **94, 51%** | 17.7, **43.5** |
| | | | 170 | **134, 79%** | 17.3, 32.1 |
| One of 32 cores, at 657c7d1 | 200 MB/s | 8.4 GB | 1,045 | 196, and 628 of replay | 9.5, 10.8 |
| Four of 4 cores | 200 MB/s | 8.4 GB | 145 | 116, and 25 of replay | 35.1, 67.1 |

- On separate machines the limit is the TCP rate of [their tunnel](real-machines.md), measured without appends right after each run.
  The tunnel's processor time also carries the appends, so the pacer holds the copy below it.
- On one machine every byte passes through the heaps of a source and the target, and the target indexes each entry on its core thread.
  The collector's pauses probably set p99: half the copy rate did not lower it.
- In both capped runs the reader also replays before the fault.

A copy never chases the end of the log, so it finishes at any ratio to the append rate. On an earlier commit, on 32 cores:

| Cap, MB/s | 160 | 96 | 12 | 3 |
| --- | --- | --- | --- | --- |
| Cap to append rate | 160:1 | 16:1 | 2:1 | 1:2 |
| Copied | 1.0 GB | 643 MB | 107 MB | 45 MB |
| Copy, MB/s | 147 | 92 | 12 | 3 |

They moved at most 1.02 times the missing bytes. In the last, `slow-copy.json`, a source and then the target crash during the copy.

### Replays

Readers start at offset 0. The targets are 1 GB/s and at most twice the steady append p99. These runs are of commit 96bac04 on
24 cores, unless the row says otherwise.

| Workload | Runs | MB/s | Append p50, p99; ms |
| --- | --- | --- | --- |
| `replay.json`: one subscription, 3 GB, 1,000 appends/s, at 5a7d9d3 on 32 cores | 3 | 1,074; **832**; 1,045 | p99 8.4 to 10.1 |
| `cold-reads.json` with 30% of its data for 7 s: two subscriptions, 8 logs, 20,000 appends/s | 4 | **640 to 908** together | 9.1 to 22, **21 to 47** |
| The same, while the host took almost no processor time | 1 | **1,320** together | 6.2, 13.1 |
| The same at 8bacba3 without the two subscriptions | 1 | | 3.3, 7.0 |

The benchmark's reader verifies every byte on one thread, which is 74% busy at 806 MB/s.

On 8 cores at 65fc8c9, with a log of 3 GB:

| Reader | Appends/s | MB/s | Append p99 without, with the reader; ms |
| --- | --- | --- | --- |
| Four concurrent HTTP pages of 1,000 entries | 6,000 | **282** of JSON | 6.7, **13.7** |
| | 6,000 | **259** of JSON | 14.0, 17.3 |
| `chainlog read --from 0` | 6,000 | **266** | 6.7, 10.0 |
| | 6,000 | **168** | 14.0, 19.6 |
| 50 subscriptions that stop reading | 1,000 | | 4.0, **11.7** |
| | 1,000 | | 10.4, 6.8 |

For the subscriptions, the figure without a reader is from a separate run, and the host alone moves p99 between 4 and 10 ms.

Logs that are appended to together are interleaved on disk, and each batch then costs a request. These are the MB/s of the store alone at
8bacba3, with batches of 3 KB (`ScaleBenchmark`, one read at a time where a subscription has six):

| One log in | Runs | With io_uring | Without | The disk allows about |
| --- | --- | --- | --- | --- |
| 8 | 1 | **323** | **261** | 600 |
| 32 | 4 | **119 to 222** | **99 to 183** | 300 |

### Late readers

With 32 logs and 40,000 appends/s on 8 cores, readers that had stopped for 5 s caught up in 2 to 3 s, in three runs shortly before that
commit. Append p99 reached **150 to 250 ms** meanwhile. In `by-parcel.json` on a 32-core machine that lost six cores to its host,
appends waited up to 9 s and tailing readers up to **16 s**.
