# Quotas, and fairness by principal

**Problem.** In 1.1.0, 40 Kafka producers with compressed batches of 7 MB delayed a light producer of another topic by up to 23 s. From reading the code, two queues
ignored who sent. The Kafka listener let requests wait for its memory in order of arrival. A head shared by connection, so every caller of an HTTP or Kafka relay was one bulk sender.
Nothing limited a rate, so one device could fill a log until retention trimmed unread entries.

## Fair queues

| Option | Verdict |
| --- | --- |
| Classify a Kafka request by its frame's size | 7 MB of similar records compress to a few kilobytes. |
| Classify by the connection's last request | 40 new connections would all pass as light. |
| **Decompress at most 64 KiB, and only while the memory is full** | Chosen: `ProduceScheduler`. |
| Deficit round robin with weights | A weight of 40 on 7 MB needs 70,000 rounds of 4 KiB for one append. |
| **Self-clocked fair queueing** | Chosen: `FairQueue`, at the head and in the listener. A stream's cost is multiplied by its principal's queued streams. |
| A relay connection for each credential | 20,000 connections. `DeclareSender` costs one small frame at each change. |

## Throttling

| Option | Verdict |
| --- | --- |
| Hold an append until its tokens exist | My first plan. The head then looks silent to the failure policy, the relays' 10 s timeout expires, the Kafka listener takes the log for stalled and refuses others, and held memory hurts other senders. |
| Refuse at once | The client resends its window, and `acks=0` loses records. |
| One token bucket for a topic | The flood's debt would pause light senders. |
| **Admit, give each client id its own debt, and tell it to pause** | Chosen: `SharedRateLimit`. It needs no queue and no timer. The cost is a larger burst: what was in flight is stored. |

A rate is for each log. A cluster-wide rate needs coordination between heads, and one for each node changes with the placement.

There is no default rate. One derived from a topic's size limit would silently slow a sole bulk loader, and throttling by readers' positions would let a dead reader stop the appends.
So the trim of unread entries by a flood is prevented only by a quota. Status names the sender.

In the simulator, a flood of 10 kB appends under 100 kB/s gets 90 to 110 of them in 10 s, with no resend and no new epoch (`QuotaScenarioTest`).

### Across failovers

An independent check saw up to twice the rate across failovers. With a restart of the head every 1.5 s, `QuotaScenarioTest.keepsTheRateAcrossFailovers` got 170 to 173 kB/s under a quota of 100.
Each new head began with a full burst, and the Java client ended its pause at each new epoch.

| Option | Verdict |
| --- | --- |
| Every member charges each entry | An entry has no credential, and it would cost each append on three nodes. |
| A new head starts without credit | A sender below its quota would be delayed for the backlog of the failover. |
| **The credit accrues from the time of the log's last entry, and the client keeps its pause** | Chosen. The outage earns what its backlog needs. |

The test then got 118 to 124 kB/s: each failover forgets about three appends of 10 kB, whatever the rate. I had expected at most 115, and raised the test's limit, which was wrong.

A second attempt charged each sender's cached entries at the end of the log as its debt, and gained nothing: 106 to 117 appends against a limit of 103. A trace then showed credits of 506 to 677 ms after much shorter gaps.
The age of the last entry was the difference of two nodes' wall clocks. It now comes from the replica's own monotonic clock, and the test has its limit of 115% again.

## Measurements

`testing/bench/measure-isolation INSTALLATION 5 native http kafka kafka-zstd`, on a 32-core AMD EPYC virtual machine, with TLS and every member syncing. Three nodes, the clients and the floods share it
and **one disk**. Light clients send 100 appends/s of 1 KB each to another topic, in an open loop. Cells are the p99 in ms of three alternating runs of 5 s, without a history check.

| Flood | Light client | 1.1.0 | `7be9a665` |
| --- | --- | --- | --- |
| 12 native clients, about 400 MB/s | Native | 118, 67, 103 | 105, 210, 117 |
| | HTTP | 122, 77, 111 | 118, 241, 132 |
| | Kafka | 208, 76, 114 | 125, 214, 137 |
| 36 HTTP callers, 150 to 390 MB/s | Native | 66, 73, 69 | 65, 72, 82 |
| | HTTP | 78, 89, 76 | 80, 84, 97 |
| | Kafka | 76, 86, 71 | 75, 83, 91 |
| 16 Kafka producers with 1 MB batches, about 170 MB/s | Native | 103, 113, 98 | 104, 101, 119 |
| | HTTP | 123, 117, 104 | 112, 113, 117 |
| | Kafka | 135, 169, 111 | 128, 121, 135 |
| 40 Kafka producers with 7 MB zstd batches, about 180 MB/s | Native | 305, 233, 306 | 364, 520, 739 |
| | HTTP | 308, 242, 324 | 381, 539, 807 |
| | Kafka | 3,819, 4,654, 3,612 | 428, 546, 1,317 |

The runs had 8, 0 and 0 new epochs in 1.1.0, and 0, 8 and 10 afterwards; I did not record their reasons. The changes were not measured apart.

**The target of 100 ms is missed**, except beside the HTTP flood. I had guessed that the queues in front of the head were the whole delay. The light Kafka producer no longer waits in the listener,
but all three protocols now wait about equally, which points at what they share: the nodes' writer and disk. Beside 7 MB batches, native and HTTP clients wait longer than in 1.1.0. The cause is not measured. From reading the code:

- `BulkWindow` admits a further append while any room is left, so each log has two such batches in flight. Six of them take 240 ms at 175 MB/s. Requiring the next append to fit would halve that,
  at the price of stop and wait for large batches. I tried it and did not land it: that price is unmeasured, and two tests of `OverloadScenarioTest` failed, probably because the shorter queue no longer shows replays a backlog on the chain link.
- A new epoch resets the window's base latency, and a log that then sees only large batches takes their commit time for it. The two worse runs had new epochs.
- The window is for each log, so nothing bounds the bulk bytes of all logs on one disk.

On three crowded cores with cold JVMs, even an idle cluster had a p50 of 0.5 to 3 s, so those runs say little.
There, with 40 librdkafka producers on the same cores, the light producer's longest wait fell from 35 s to 14 s (one run each), which still fails the reproduction's limit of 2 s.

### The window at new epochs

`BulkWindow` took the first commit of a new epoch for the idle latency, although it had waited behind a full window or carried 7 MB. The base latency is now 0 until a small probe has measured it,
and an append may exceed the window by only 512 KiB unless it is alone, which leaves small appends as they were. Scaling a large probe by its size was the other option; it would keep a distant chain's window too small for the whole epoch.

| p99 beside 7 MB batches, `measure-isolation INSTALLATION 4 kafka-zstd`, alternating | `9087b810` | With both rules |
| --- | --- | --- |
| Native | 151, 88, 82 | 101, 76, 90 |
| HTTP | 184, 97, 87 | 115, 88, 95 |
| Kafka | 472, 289, 248 | 297, 273, 286 |
| The flood's MB/s | 285, 273, 266 | 283, 257, 234 |

The medians fell by about a fifth, and the p99 ranges overlap. **The 807 ms did not recur with the old code**: this series ran only that flood, and had at most 2 new epochs instead of 8 to 10.
So the cause of that figure is from reading, and the two rules were not measured apart.
