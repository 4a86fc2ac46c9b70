# Many logs on a node

**Problem.** `average.json` (64 logs on six nodes, 150,000 appends/s) costs 70 to 78 µs an append at a p99 of 20 to 119 ms. The targets are 64 µs and 10 ms.
`many-logs.json` (1,024 logs, 100,000/s) saturates the core threads.

Figures are from a 32-core AMD EPYC virtual machine with one ext4 disk, which also ran the generators. There was no TLS, and every member synced.
The sweeps switched variants inside a run, in windows of 2 s, forwards and backwards, **without the history check**. They leave out the windows after the disk had slowed
for seconds, which it did late in three of four runs. The switches are in the commit "Add switches for experiments with rounds and shared leases".

## Roofline

A batch takes six messages: two of each of `Replicate`, `Progress` and `Commit`. A lease renewal takes four, up to 190 times a second for each log.

| For each node and second | `average.json` | `many-logs.json` | 1,024 logs at 1,000/s on 150 nodes |
| --- | --- | --- | --- |
| Logs that it heads; their appends | 11; 25,000 | 170; 17,000 | 7; 7,000 |
| Messages of batches, with a sync every 1.25 ms | 45,000 | 94,000 | 24,000 |
| The same with rounds of 3 ms | 22,000 | 86,000 | 14,000 |
| Messages of renewals, at most | 8,000 | 70,000 to 130,000 | 5,000 |
| The same with shared leases | 2,300 | 9,000 | 5,000 |

These are computed. In the first two shapes all messages for a peer already share one `send` in an iteration, and all logs share one sync. In the third, two logs seldom share
a pair of nodes, so each message is a packet and only fewer batches help. Client sockets cost 34 to 37 µs an append whatever the logs, and the writer 4 to 7. That leaves the core thread 20 to 26 µs of the target.

## The p99 had not regressed

The runs with 20, 46 and 119 ms had alternated with 88, 16 and 266 ms of 1.1.0. In quiet windows the code before these changes has 16 to 23 ms. Most windows above 30 ms have a generator that was
20 to 75 ms late, and the first seconds after each step in the rate have 50 to 95 ms while the compiler works. I had expected a cause in the nodes and found none.

## Each change alone, on `average.json`

Each row after the second includes shared leases. Cells are ranges of two to four windows.

| Variant | Core µs | Writer µs | Total µs | p50 ms | p99 ms, generator on time | Decision |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 28.2 to 28.8 | 6.2 to 6.6 | 76 to 82 | 6.6 to 7.6 | 16 to 23 | |
| Shared leases | 27.6 to 28.3 | 6.6 to 7.3 | 73 to 76 | 6.0 to 6.4 | 11 to 14 | **Kept** |
| Rounds of 3 ms | 24.6 to 26.0 | 6.0 to 7.2 | 71 to 79 | 7.1 to 7.9 | 15 to 16 | **Kept** |
| The same, sealing beside a running sync (*A*) | 24.9 to 25.4 | 6.5 to 7.3 | 70 to 73 | 7.2 to 7.4 | 16 | No difference |
| *A* with a random phase on each node | 25.4 to 25.9 | 7.1 to 7.3 | 72 | 7.0 to 7.2 | 15 | No difference, so rounds need no common clock |
| *A* with 2 ms; with 4 ms | 27 to 29; 24 | 6.3 to 7.4 | 75 to 82; 70 to 74 | 6.6 to 7.4; 7.9 to 8.3 | 12 to 20 | |
| *A* with a core interval of 200 µs | 28.3 to 28.8 | 7.0 | 75 to 80 | 6.8 to 7.0 | 13 | Rejected |
| *A* with a client interval of 1 ms | 23.6 to 25.2 | 7.5 | 65 to 68 | 7.6 to 7.8 | 13 to 14 | Rejected: it would also slow every pipelining client |
| *A* with one sync a round, 0.9 ms after its start | 23.5 to 23.9 | 4.1 to 4.4 | 67 to 68 | 8.3 to 8.4 | 13 | Rejected: it needs clocks and hops within that offset |

Totals include 0.1 to 3.5 µs of compilation, and "Before" was the first window in two of its three. So on this workload shared leases gain only about 0.5 µs, and their gain in latency is not proven.
Rounds gain 2.5 µs in the core and 1.5 in the client loops, for 1 ms of p50. The last two rows together might reach 64 µs, at a p50 of 9 ms; that was not run. No variant reaches a p99 of 10 ms.

Wrong guesses:

- **Half the batches would halve the core's time.** A loop that is 70% busy turns saved time into more iterations, each with its system calls and wake-ups.
- **Aligned rounds would give each disk one sync a round, and so lower the latency.** A head's own sync starts before the other heads' batches arrive.
- **The third shape can be measured on one machine.** With 14 nodes, 96 logs and 80,000/s, rounds of 1.75 and 3 ms changed neither the CPU time (199 to 213 µs) nor the segments (7.2 to 7.7 an append).
  Probably the one disk already makes syncs as long as a round. The gain on separate machines is unmeasured.

Rounds stay mainly for the replay below. They apply only above 128 connections, because a few clients that wait for each answer would lose up to half of their rate.

## Shared leases

On `many-logs.json`, two windows each: p50 76 and 169 ms and 130 and 161 µs before, against 32 and 34 ms and 118 and 114 µs. Rounds add nothing there. The core threads are still over 90% busy,
because a batch has one entry. A profile of 256 logs, taken before the change, is flat: the codec takes 15% of that thread, ticks 12%, and system calls 17%.

| Option | Verdict |
| --- | --- |
| Renew sparse logs only at ticks | Their lease would be 75 ms, which lengthens a failover. |
| Carry the lease on probes | Their interval grows to 25 ms with the timeout and the peers, with the same effect. |
| One request that lists the logs | Both sides still visit every log in each renewal. |
| **One lease for a pair of nodes, with a generation** | Constant work. An epoch change costs each other log of the pair one heartbeat. |

A log that the shared lease does not cover renews its own, so constant epoch changes cost what every renewal cost before. A pair with one busy log never shares.
`SharedLeaseScenarioTest` fails under each of the mutations `keep-lease-generation`, `forget-shared-lease` and `count-shared-lease-from-reply`.

## Replay of one log among 64

Each batch is one disk request. A C program read one record in 64 with direct I/O, once for each cell, on a disk that builds also used. MB/s of records:

| Record | 16 threads | 32 | 64 | One thread with 64 asynchronous reads |
| --- | --- | --- | --- | --- |
| 1.2 KB | 89 | 111 | 147 | 134 |
| 3.3 KB | 212 | 293 | 302 | 299 |
| 8.4 KB | 531 | 652 | 780 | 724 |

The disk serves about 90,000 requests a second, so the surplus bytes of whole pages are not the limit: the size of a batch is. `RangeReader` now has 32 threads instead of 16, and rounds
put seven entries instead of three in a batch of `average.json`. Rewriting ended files log by log would also help logs with few appends, and was not built because it doubles the bytes written.

In the store (`ScaleBenchmark`, 1 KB entries, one read of 1 MiB at a time, a quiet disk), two samples each, in MB/s:

| Stored as | 16 threads | 32 threads | Share of a log alone |
| --- | --- | --- | --- |
| Alone | 779, 774 | 792, 743 | |
| One of 64, batches of 3 | 154, 162 | 179, 180 | 23% |
| One of 64, batches of 7 | 270, 244 | 323, 267 | 38% |

The target of 70% is missed. A subscription has six reads in flight, and reaches 55 to 62% (`interfaces.md`).

## Result beside 1.1.0

Alternating runs of e15f2134 and 572b149b. Those of `average.json` had the history check, and passed. The host took about 1.2 cores from those of 1.1.0 and 0.1 from the others, which raises latency and lowers CPU time.

| | 1.1.0 | With these changes |
| --- | --- | --- |
| `average.json`: CPU µs; p50; p99 ms | 78.6, 77.5; 9.2, 8.8; 31, 25 | 78.6, 77.3; 8.1, 7.9; 22, 20 |
| `many-logs.json`, one unchecked run: the same | 120; 28; 151 | 122; 37; 243 |
| Its delivery p99 | 180 | 1,360 |

**Both targets are missed, and no gain over 1.1.0 is shown.** The sweeps show gains only against the code just before these changes. On `many-logs.json` that code was far slower than this run of 1.1.0, so
this release has probably added a cost for each log, and both versions saturate their core threads there.

One profile of each (256 logs, three nodes, four shared cores) shows a part of it: `Replica.handleTick` takes 13% of the core thread against 6.5% in 1.1.0, 4 points of that in `RangeCopier`.
All replicas tick in one task, so this also delays appends. Not tried: ticking the copier only while it has work, spreading the replicas over the tick, and several core threads.
