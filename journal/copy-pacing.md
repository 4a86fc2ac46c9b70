# Pacing copies and replays

**Problem.** An unlimited copy should reach 80% of the disk or the network while append p99 stays within twice its steady value,
and replaying readers must keep the same bound. [results-1.0/replacement.md](results-1.0/replacement.md) has the result.

*Separate machines* are 4-core AMD EPYC virtual machines behind a user-space tunnel. *One machine* is an 8-core one with all
processes. Every member syncs, and the load is 6,000 appends/s from 2,000 clients. Each figure is one run unless stated. The hosts
were shared: the same tunnel measurement gave 102, 130, 156, 185 and 316 MB/s within an hour, and steal time voided several runs.

## The signal

| Option | Outcome |
| --- | --- |
| A fixed rate | Remains as the operator's limit. No one value suits both an idle and a busy disk. |
| Follow append latency | Not built. Only the head sees it, and it mixes in every other cause. |
| Follow the node's own sync time against its undisturbed one | The first choice: +6% a tick within 1.6 times plus 0.5 ms, else -10%. It copied 490 MB/s on 32 cores, with p99 near 8 ms against 3 to 5. It is blind to the network. |
| The same with the heartbeats' round trip added | Chosen. |

In `replacement.json` the first version reached only 106 of its 200 MB/s, because the replaying reader took the source's allowance
and the target backed off. Since then a source slows its own cold reads at half the tolerated delay.

## Defects that a trace of the rate showed

| Observation | Cause | Change |
| --- | --- | --- |
| With the round trip added, a read-back of an idle log stayed at the floor of 16 MB/s for minutes | Every noisy tick lowered the rate, and only a saturated one raised it | The signal is clipped and smoothed over four ticks, and the rate returns to 200 MB/s without demand |
| The same | An operation counted as disturbed if it overlapped a transfer, which selects the slow ones | Only its start counts |
| A new member's undisturbed round trip was 28 ms for seconds | Its first samples came from the reconfiguration | The disturbed average is an upper bound for it |
| The rate reached 96 GB/s during a replay | Each burst of three reads waited for a timer, which counted as demand | A burst may use 2 ms of unused time |
| The target was removed as silent: once in each of two runs, and three times in a run with a tunnel of 102 MB/s | Six fetches of 1 MiB queue up to 60 ms ahead of heartbeats. The test's own stalls had a part, since one removal recurred with the window; see "Wrong guesses" | `FetchWindow`: it starts at 256 KiB, and shrinks when a fetch takes more than two round trips plus 10 ms |
| A restarted node with 32 replicas was replaced for "no progress" | Probably that only 16 replicas could have a lane | 64 lanes, since the window now bounds the bytes in flight |

The changes were not measured one by one. In a model of a link (`FetchWindowTest`), the window uses over 90% of 12 to 1,000 MB/s
with a queue under 30 ms plus one round trip.

## The tolerance

Separate machines, 2 to 3 GB, in this order. The tunnel carried 130 MB/s between the third and the fourth run.

| Pacer | MB/s | Append p99 before; over 7 s of the copy |
| --- | --- | --- |
| 1.6 times plus 0.5 ms | 85 | 14.3; 19.6 ms |
| The previous one (`6ceb08c`) | 122 | 13.1; 19.2 ms, but 30 to 50 ms in the copy's first 4 s |
| 1.3 times plus 0.15 ms | 61 | 16.5; 22.3 ms |
| 2.0 times plus 0.5 ms | 136 | 11.8; 26.2 ms |
| 2.5 times plus 0.5 ms | 109 | 28.5; 26.9 ms |

Two earlier runs at 1.6, with other windows, gave 75 and 87 MB/s at 5.1 and 2.7 times the steady p99. The choice is 1.8, between
the first and the fourth row. **These runs show no gain in rate over the previous pacer.** The tunnel's processor time is shared by
the copy and the appends, so the copy cannot have 80% of it for free.

One machine, 4.7 GB, where the disk alone copies 2,170 MB/s:

| Build, at 1.6 times unless stated | MB/s | Append p99 before; during |
| --- | --- | --- |
| Chunks of 1 MiB, under a profiler | 665 | 4.2; 10.6 ms |
| Chunks of 384 KiB, and the next write overlaps indexing (chosen) | 651 | 3.1; 10.6 ms |
| Chunks of 192 KiB | 551 | 3.0; 12.3 ms |
| Chunks of 384 KiB at 1.3 times plus 0.15 ms | 349 | 4.4; 13.2 ms |

Half the rate did not lower p99, so the mean delay that the pacer controls is not what sets it. At 650 MB/s the target collects
garbage every 0.6 s, for 2 to 11 ms, and the sources half as often; together that covers about 1% of the time. The target's copy
thread was in `pwrite` for 45% of the time, and its core thread spent a fifth on deduplication state. With 1 MiB chunks, its
background loop spent a tenth zeroing unpooled Netty buffers, which decided the chunk size. A copy that keeps batches off the heap
and indexes them on another thread is the next step. It was not built.

## Late readers

A reader that left the cache shared the paced rate, which under load is below the append rate. Each small read was also charged a
whole chunk until it finished. Now a subscription less than 60 s behind may read three times its log's rate without the pacer.
Exempting it altogether was rejected, because a replay of a freshly loaded log would then be unpaced.

One machine, three nodes, 32 logs, 40,000 appends/s; the readers' process is stopped for 5 s. Three alternating runs:

| | `6ceb08c` | With the allowance and io_uring |
| --- | --- | --- |
| Seconds from resuming to normal delivery latency | 5, 5, 8 | 2, 3, 3 |
| Append p99 of the worst second, ms | 279, 231, 141 | 159, 147, 249 |

[A later change](late-readers.md#one-rule-for-the-network) lets a reader save this allowance. In both versions the catch-up breaks the bound on append p99, probably because it saturates the eight cores.

## Wrong guesses

**Stalls of 60 to 150 ms every 2.1 s** in a copy's first eight seconds looked like checkpoints. Syncing the copy file every 8 MiB
changed nothing, and syncs and ticks were on time; only round trips were late. The test had killed the old member on the spare's
own machine. The period is that of the kernel's reporting of freed pages to the hypervisor, and the pattern ended once the test
paused the member instead. The copy file is still synced every 16 MiB, as a bound for disks with a large volatile cache; that has
no measured gain here.

**Smaller chunks and more read-ahead do not speed up one replay.** On one machine the previous code gave 944, 809 and 729 MB/s. Six
reads of 384 KiB gave 538 before the fix for bursts and 691 after it, ten gave 595, and four of 768 KiB gave 673.

The cause was found later: see the next section.

## Replays that read batches twice

This section and the next use 24 cores of one shared 32-core machine. *Short replay* is `replay.json` with 1 GB and 4 measured seconds.
The runs without steal time, and those that the docs attribute to `8bacba3`, used `19c206d` with only the read changes applied.

`replay.json` was slower than at `b736bed`. The suspects were the pacer, limited inlining and the removed time slice. A trace cleared the
pacer: after its ramp of one second the rate stayed above the demand, and a build without pacing was no faster (1,418 against 1,607 MB/s).
The other two were not tested.

The cause was in `ReadAhead`. Its ranges end at estimated offsets, so inside a batch, and both neighbouring reads fetched that batch. By
arithmetic, a read of 384 KiB takes 2.5 batches of 256 KiB to deliver 1.5; the smaller chunks had raised the waste. A read that follows
another now starts at the next batch boundary. Short replay, MB/s:

| | `b736bed` | `19c206d` | Each batch once |
| --- | --- | --- | --- |
| No steal time, append p50 1.6 ms | | 1,188, under a profiler | 1,607 (this change alone) |
| Three alternating runs, append p50 2.8 to 3.8 ms | 824, 629, 801 | 580, 665, 708 | 819, 914, 837 (`96bac04`) |

The host's state moves the result more than the code does. In the slow state the reader's thread is 74% busy, with `recv` first at
15% of the client threads' samples. Not tried: larger socket reads in the client, and waking the core when a connection is writable again.

## A baseline that included other nodes' transfers

In `cold-reads.json` with 30% of its data, append p50 is 3.3 ms without the two replays, both at `b736bed` and now. So the replays cause
the whole increase. A trace showed an undisturbed time of 2.5 ms, where the pauses give 1.2. The readers move from node to node,
and a node without transfers of its own took the delay from the others' as undisturbed. Now, after its first 64 samples, only the common
pause counts. Pairs of runs with 8 s of warm-up and 7 measured seconds:

| Steal, cores | Before: MB/s; append p50, p99 ms | After |
| --- | --- | --- |
| 0.05, 0.01 | 1,130; 9.9, 21.9 | 1,320; 6.2, 13.1 |
| 3.3, 2.3 | 488; 28.5, 61.2 | 640; 22.0, 47.1 |
| 0.5, 1.5 | 948; 10.8, 32.8 | 642; 15.1, 40.7 |
| 0.6, 0.4 | 952; 10.6, 26.6 | 903; 9.1, 21.1 |
| 1.4, 0.9 | 839; 14.5, 29.4 | 908; 11.1, 25.7 |

**The run with less steal won every pair, so these runs prove no gain.** The change stays because the trace shows the right baseline.
That takes three pauses, and with 4 s of warm-up p50 was 8.2 and 6.4 ms against 7.8 and 7.9. `b736bed` gave 506 MB/s with 6.5 and 27.4 ms
beside the first pair. A copy of 1.6 GB ended 6.1 s after the kill, against 7.0 s before, at the same append latency (one pair).

Two other constants had one run each and were not adopted:

| Option | `cold-reads`: MB/s; p50, p99 ms | Short replay, MB/s |
| --- | --- | --- |
| An average of 32 samples, which converges sooner | 742; 6.3, 23.8 | 1,158 |
| Two read queues instead of four, with the old baseline and 4 s of warm-up | 1,021; 7.6, 18.7, against 1,262; 7.8, 15.6 | 1,176 |

## The read changes together

Three alternating runs on an otherwise idle 32-core machine.

| | 19c206d | 5a7d9d3 | Result |
| --- | --- | --- | --- |
| Replay, MB/s | 855, 850, 820 | 1,074, 832, 1,045 | Faster in two of three |
| HTTP `follow`, MB/s, first pass | 293, 270, 258 | 359, 318, 314 | Faster |
| The same, second pass | 316, 284, 349 | 400, 385, 397 | Faster |
| `read --json` of 500 MB, seconds | 3.1, 2.9, 2.8 | 2.4, 3.2, 2.8 | No clear gain |

## What limits an unlimited copy

At `fba94539`, with 6,000 appends/s. The rates exclude the 1.5 s for which a spare waits for the former member.

| Machines | Limit, MB/s | Copy, MB/s | Append p99 before, during; ms |
| --- | --- | --- | --- |
| One of 8 cores, three hosts; the limit is a concurrent read and write | 770; 1,350; 1,180 | 350; 540; 510 | 16, 29; 8.0, 18; 5.0, 20 |
| Separate, with TLS | 135 | 78 | 18, 27 |
| The same, with the target's link capped | 50 | 37, and 6.5 of appends | 24, 91 for 15 s and then 44 |

I had two explanations for the latency, and both were wrong.

| Guess | Test | Result |
| --- | --- | --- |
| A sync pays for the copy's writes | A probe beside a paced writer, without chainlog | At 80% of the disk, its p99 rises by only 0.6 to 1 ms |
| The target's two checkpoints a second | A trace of every write | p99 is 4.0 ms during a checkpoint and 3.5 ms outside |

Of the 12 ms that the traced copy added at p99, the writes explain 3. The machine had 7 to 21 runnable threads on its 8 cores, so the rest is probably scheduling.
On separate machines the tunnel takes the cores. Collections no longer matter: the target had ten in a whole run. A higher rate would raise a latency that already
misses its target, so the pacer is unchanged. A lower priority for the copy's threads was not tried.

## Details behind docs/architecture.md (1.2.0)

### Pacing

Each node has one *paced rate* for copies and reads from disk (`BulkPacer`). It starts at 200 MB/s, and rises while a sync plus a round trip between
members takes less than 1.8 times its baseline latency plus 0.5 ms. Otherwise it falls, down to 16 MB/s or the rate that `copy-deadline` requires,
whichever is higher. To measure the baseline, all nodes pause these transfers for 100 ms every 3 s of the wall clock (`CongestionEstimator`).

| Traffic | Limit |
| --- | --- |
| A copy | The target's paced rate, which also falls when a source is congested. A window of 256 KiB to 6 MiB keeps the network's queue short, and a source delays its replies while a chain link has a backlog. `chainlog cluster set-copy-limit` adds a cap. |
| A subscription that reads from disk | The paced rate. A node that serves a copy slows its readers first. |
| The same, less than 60 s behind | Also three times its log's append rate, so it catches up on a loaded node |
| A `Read` of 32 KiB or more from disk, such as an HTTP page | The paced rate. After 2 s of waiting it is refused as `OVERLOADED`, which the Java client retries. |

At the lowest rate, readers that are more than 60 s behind do not catch up if their logs together grow faster than that.
