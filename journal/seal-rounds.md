# Rounds that follow the commit time

**Problem.** On separate virtual machines a node's network is full at about 27,000 packets a second each way, and each packet and wake-up costs more than the append in it.
At 1,000,000 appends/s to 1,024 logs a batch has two or three entries, and costs six messages and three deliveries. [Rounds](many-logs.md) were at most 3 ms, whatever the network.

## Roofline

Packets that a node sends each second with 8 heads, 24 replicas, 1,000 appends/s a log, 100 gateway links and three readers a log. They are computed, for chains that share no pair of nodes.

| Kind | A batch every 2.4 ms | Every 10 ms | Least possible at 10 ms |
| --- | --- | --- | --- |
| `Replicate`, `Progress`, `Commit` | 20,000 | 4,800 | 2,400, if each member syncs before it forwards |
| Lease requests and replies | Up to 6,000 | 2,400 | 800 |
| Probes and replies | 3,200 to 4,000 | The same | 0, if data carried them |
| Bare acknowledgements to peers | About 24,000 | About 3,000 on [one connection](peer-connections.md) | 0 |
| Responses to gateways | Up to 8,000 | Up to 8,000 | One for each write of a gateway |
| Deliveries | 10,000 | 2,400 | 2,400 |
| Polls | 11 | 11 | 11 |
| Total | About 70,000 | About 24,000 | About 10,000 |

## Options

| Option | Verdict |
| --- | --- |
| A budget of packets | A node does not know its network's limit. `average.json` needs far more than 27,000 writes a second from a node, at a few ms. |
| **Rounds of three quarters of the median time from seal to commit** | Chosen. They add about 37% of that time, and a network or core thread that queues gets fewer batches. |
| Forward a batch only after the own sync, with its `Progress` | Saves two packets of six for two more syncs in a row, about what a longer round gives. Not built. |
| The head computes the commit offset | Four messages, but readers at the tail learn of a commit a round later, and the read barrier changes. Not built. |
| Probes ride on data | The tick would need a timer for each peer, or detect a stop half an interval later. Not built, since copysets leave four to six peers. |

The median moves by 1/32 with each sample, so a stalled log, which gives one sample, does not lengthen the rounds. A lease renewal waits for the next batch, up to half of the last lease.
The lease is then three rounds, at most 60 ms, which a successor of a crashed head waits for. That cost was not measured.

## Measurements

In the simulator, with hops of 4 to 8 ms, a log seals 15 to 50 batches in 300 ms, where 3 ms rounds allow 100 (`SealRoundScenarioTest`).

On 88 nodes at 400,000 appends/s to 1,024 logs, with rounds, shared connections and copysets together (586ac85f, one run): 144,000 `Commit` messages a second, which is 5.5 entries a batch.
The median node sent 11,900 packets a second and the busiest 24,800. The mean wait for the seal was 7.9 ms, and from there to the commit 34 ms. No run has the same load without rounds.
That run collapsed at 700,000/s, partly through [the client index](client-index.md#500000-client-ids-on-each-log); the next one, at 5fd5f5d8, held 1,000,000/s.

On one machine their gain is **not shown**. In one pair of runs for each workload, the host took 148 to 636 s of processor time from five of the six runs.
The one quiet run of `average.json` had 73.8 µs, a p50 of 8.6 ms and a p99 of 37 ms, with a generator that was 17 ms late.

## Ticks

In a profile of 512 logs on three nodes, `NodeCore.handleTick` took 19% of the core thread, and `RangeCopier` 5 points of it. The copies, imports and trims of a complete replica now check
every 500 ms (`RepairSchedule`), and a node with over 63 replicas ticks them in up to 12 slices. Neither was measured alone.

## Periodic messages

A busy log still repeats `Progress` at each tick and sends heartbeats every 100 ms. On 88 nodes those were 88,000 and up to 91,000 of about 850,000 messages a second; with `many-logs.json` I compute a quarter.
Skipping both after a recent batch was tried and **not kept**. It moved an idle follower's keepalive `Follow` into the window of `ManyLogsScenarioTest.sendsOnlyProbesForIdleLogs`, which shows that idle members do send one every 38 s.
With that keepalive limited to learners, `SlowLinkScenarioTest.sendsBatchOnceAlthoughItsFollowerRepeatsTheRequest`, one seed of `ArchiveScenarioTest.continuesAfterTheLossOfAnArchivedEnd` and its own new test failed. None of these was traced.

## What stands in the way

In that profile the codec takes 12%, socket calls 9%, waking other threads 6%, and no Java method over 2%. One core thread therefore saturates on `many-logs.json`, and readers that then leave
the cache add disk reads: 0.4 to 0.56 cores on each node. Several core threads would need a store that several threads share, and were not built.
