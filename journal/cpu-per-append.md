# CPU time per append

**Problem.** `average.json` cost 86 µs per append where 1.0.0 cost 72, and the target is 44.

Unless a section says otherwise: one idle 32-core AMD EPYC virtual machine with one ext4 disk, six nodes, no TLS, every member syncing. Variants were
switched inside a run, in windows of 1.5 to 2 s, forwards and then backwards, in three runs that alternated with 1.0.0. These runs skipped the history check.
The commit "Add switches for pacing experiments" has the switches and the driver, `ablate.py`. Windows in which all syncs slowed for seconds, after about
17 GB of a run, are left out; their cause is not traced.

## Where the difference was

| µs per append at 150,000/s | Client loops | Core | Writer | Collector | Total | p50 ms |
| --- | --- | --- | --- | --- | --- | --- |
| 1.0.0 | 37 | 25 | 6.7 | 0.1 | 70 to 73 | 5.2 to 6.5 |
| Before | 40 | 32 | 6.6 | 1.1 | 81 to 84 | 5.8 to 6.3 |
| After the first three changes below | 37 | 31 | 6.5 | 0.4 | 76 to 79 | 5.4 to 6.9 |

| Change alone | Gain in µs | Cost | Decision |
| --- | --- | --- | --- |
| Responses end only a round's pause. They had also ended the 500 µs pause of a loaded loop, which turned that pacing off | 2 in the client loops, 1 in the core | Up to 0.2 ms of p50 | Kept |
| `DirectSender` again, which a refactoring had dropped | 2; nothing with TLS | 80 lines | Kept |
| Shenandoah polls the heap every 10 ms, not every 1 ms | 0.7; 11 of 300 on one log | | Kept |
| Core interval of 400 µs, not 250 | 2.6 in the core | 0.5 ms of p50 | Kept |
| Core interval of 550 µs | 5 | 1.2 ms | Rejected |
| Client interval of 750 µs | 2 | 0.4 ms | Rejected |
| Rounds of 1 or 2 ms at this rate | 1; 4 | 0.3; 0.8 ms | Rejected |
| Sends to readers at most every 5 ms | 2; 12 on one log with 10 ms | 3 ms of delivery p99 | Rejected: delivery ranks above CPU time |
| Leases of 100 ms and probes every 25 ms | 1; 19 on one log | The failover time | Rejected |
| G1 for Shenandoah | 1 to 2 | Pauses of tens of ms | Rejected |
| Numbers encoded without virtual calls | About a tenth of the codec in a noisy microbenchmark; not resolved end to end | | Kept |
| A flag for the flush queue's hash set; a connection's last log in a field | 1.2% of a profile; not resolved end to end | | Kept |

Default inlining, compact object headers, generational Shenandoah and ZGC had one or two runs each on 8-core machines, with all intervals stretched sixfold.
None was better by more than the spread, and default inlining multiplied the compiler's time by four.

## Why 44 µs is missed

The profile is flat. Socket calls, `epoll` and the writer's system calls take about 40%, or 33 µs; the reply's `send` alone takes 15, because on loopback it
includes the client's TCP input. No Java method takes more than 1.5%. A batch has three entries here and needs six messages, so most of the core's time is per batch.

Wrong guesses:

- **The collector.** G1 leaves the core at 30 µs. Its remaining excess over 1.0.0 is 0.13 cores on each node at 100,000 and at 150,000/s. The profile
  attributes it to the reflective codec, lease renewals and the client index.
- **Wake-ups.** The core sleeps only 1,500 times a second. It is 80% busy, so time saved in one iteration partly becomes more iterations, each with five sends.
- **One frame for each pair of nodes and round.** The messages of all logs already share one `send` for each peer and iteration. A common frame would save only
  their length fields, and was not built.

Fewer batches are the only large lever, and every way to get them costs about 1 ms of p50 for 5 to 7 µs.

## One log at 6,000/s

Three nodes and the load on one 8-core virtual machine with 0.2 to 0.7 cores of steal time. Medians of six windows.

| Round | CPU µs | p50 ms | Bytes written per byte stored |
| --- | --- | --- | --- |
| None | 425 | 2.5 | 3.0 |
| 1 ms | 372 | 3.0 | 2.6 |
| 1.5 ms | 322 | 3.1 | 2.5 |
| **2 ms** | 291 | 3.6 | 2.3 |
| 3 ms | 252 | 4.2 | 2.2 |
| 2 ms, no zero-filling | 300 | 3.6 | 1.4 |
| **2 ms, 4 MB/s of zeros** | 286 | 3.4 | 2.0 |
| 1.0.0, in its three quiet windows | 399 | 1.6 | 3.3 |

A round costs half its length in latency, and no length meets both targets. It stays at 2 ms. A node with fewer than 128 active connections in 100 ms has no rounds.

Zero-filling alone writes each byte a second time, so it is now limited to 3.5 MB/s. A log below 3,500 appends/s keeps all of its gain. On a busier one, a share of
the syncs converts extents again. That did not show here, but [may cost 1 ms](storage-layout.md) on a disk with slow metadata writes.

## Idle logs

4,096 idle logs on the four nodes of `cluster start`, on an 8-core machine: cores of all nodes, in six windows of 10 s.

| | Cores |
| --- | --- |
| 1.0.0 | 3.98 to 4.03 |
| Before | 0.43 to 0.58 |
| A tick every 1.1 s, not 0.4 s; reports reused between ticks; no scan of all replicas in each flush | 0.26 to 0.31 |
| **A tick every 1.9 s** | 0.22 to 0.28 |

The time was cache misses in each replica's tick and report. Damage that the scrub finds in an idle log is now reported up to 2 s later.

## Replay

`chainlog read` of 2 GB from `cluster start` on an 8-core machine took 3.4 s, of which about 1.1 s is the start of the JVM and its compilation. Its one client thread is the limit.
I expected the pacer's ramp from 200 MB/s to cost 0.35 s. Doubling the rate in each tick on a node without appends gave 3.3 s (2.9 to 3.7) against 3.4 (3.0 to 3.6), and was reverted.
Socket reads of up to 1 MiB in the client gave 4.4 s against 4.6 (3.9 to 5.3 each) on a slower machine, and were not kept.

## Result

Of six alternating pairs of `average.json` with the history check, only one had a quiet host. It gave 77 µs, p50 6.6 ms and p99 16 ms, and 1.0.0 gave 71 µs, 5.3 ms and 13 ms.
So the node is still slower than 1.0.0. The median pause of the collector was 0.04 ms, but 5 of 112 exceeded 2 ms, up to 7.5; their cause is not traced.
On an overloaded host, two of three runs of `steady.json` had a p99 of 8 and 10 s while the generators were under 0.3 s late. That is not traced either.
