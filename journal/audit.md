# Audit

Models that wrote none of the audited code, except for the fixes in findings 4 and 7 to 13, did this audit; no human reviewed it. The recorder and checker are in
[`audit/`](../testing/audit/README.md). Its native client was written from `docs/wire-protocol.md`, except for the admin JSON.

## Promises and checks

| Promise | Check of the recorded history |
| --- | --- |
| P1: an acknowledged append keeps one offset | Every acknowledgement, late retries included, matches the entry at its offset. Nothing is trimmed unasked. |
| P2: a request occupies at most one offset | No pair is stored twice. Every `REQUEST_ID_REUSED` and `REQUEST_EXPIRED` is true. |
| P3: no gaps, and all readers agree | All reads, subscriptions, HTTP pages, HTTP `follow` from random offsets and `read --follow` agree, and skip or repeat nothing. Both checksums hold. |
| P4: reads are current and committed | Latest offsets, empty reads, out-of-range refusals, lookups and highest ids, sent to all nodes, cover whatever was acknowledged before they started. Everything read is in the final log. |
| P5: no false acknowledgement | No new append is acknowledged with one node left, or from 3.2 s after the controller majority is lost. A request that was only refused is not stored. |
| P6: one head | In each epoch one node is named as head and admits appends. Epochs never decrease along a log. |
| P7: a client's order is kept | Pipelined native writers, HTTP batches and `chainlog append` get ascending offsets, with no predecessor missing. The native writers also pipeline duplicates. |
| P8: an old or empty disk catches up first | P1 to P4 hold on damaged nodes, and three members return the whole log at the end. |
| `UNKNOWN_TOPIC` and `UNKNOWN_LOG` are final | No node sends either for a topic that exists, even just after its start. |
| An idle chain keeps P4 to P6 | All clients fall silent for 3.5 s, and then the head is killed or paused, or the controller majority is killed. |
| A slow node loses its roles safely | P1 to P8 hold while one node runs for 5 ms between pauses of up to 60 ms. |
| A query by time gives the first batch at or after it | Each answer is compared with the batches' timestamps, on which all readers agree. |
| `Stopping` may be ignored, and goes only to version 2 | Connections alternate between versions 1 and 2, and ignore it. |
| Draining and rebalancing lose nothing | P1 to P8 hold when a head is killed during a drain, and when the next fault meets the moves of a rebalance. |
| JSON changes no byte of a payload | Half of the HTTP payloads are text with quotes, control characters and multibyte characters. |
| A failure ends its successors (P7) | Two processes share a client id, with automatic ids and a timeout of 300 ms. Between two visible failures, the stored appends are a prefix. HTTP batches and `chainlog append --timeout 2s` keep their order through repeats. |
| `REQUEST_EXPIRED` is exact | Only a request that the log has held gets it, also with ids scattered over 63 bits on trimmed logs. |
| The disk queue stores each event once and in order | Its process is killed, and its directory is restored from a backup or deleted after a drain. |
| Checkpoints are durable and fenced | A load returns the last save, across compactions. No save of two stores undoes unseen progress or an unseen rewind, and no current store is refused. |
| Retention by age deletes nothing early | The entry before each start offset was sent at least that age earlier. |
| Recovery needs no operator | Within 45 s of each scenario all chains are whole and acknowledge appends. No process exits by itself, and every process listens at the end. |

## Runs

Real processes on loopback with syncs on, 4 nodes and 4 logs, on a shared 32-core VM with a load average of 11 to 60.
These runs had 21 scenarios: SIGKILL, SIGTERM, SIGSTOP, wiped, rolled-back, partly deleted and corrupted directories of nodes
and controllers, each also with all of them killed, a lost controller majority, and trimming.

| Commit | Seed | Scenarios | Acknowledgements | Entries read | Epochs | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| 55c1a43 | 1 | 8 (25 s trial) | 32,855 | 202,726 | 54 | 0 |
| 55c1a43 | 1 | 35, all kinds | 132,083 | 982,752 | 267 | 0 |
| 55c1a43 | 2 | 34, all kinds | 120,673 | 814,040 | 270 | 0 |
| 55c1a43 | 3 | 35, all kinds, 5 controllers | 128,752 | 915,518 | 282 | 0 |
| c6f93c3 | 4 | 17 (the machine was too busy for all kinds) | 63,552 | 591,433 | 156 | 0 |
| c6f93c3 | 5 | 17, node disks and trimming | 57,416 | 537,048 | 140 | 0 |
| c6f93c3 | 6 | 11, controller disks and overlapping faults | 49,704 | 563,316 | 123 | 0 |
| c6f93c3 | 1 | `record` mode, all processes down for 10 s | 14,837 | 73,501 | 8 | 0 |
| b510655 | 8 | 12, after the fix below | 48,197 | 303,053 | 116 | 0 |

The checker can fail: a build without the read barrier and without deduplication of one id in 97 gave 28 violations of P4,
8 of P2 and 7 of P7 in 20 s of pauses. The slowest recovery took 38 s, 22 s of it a controller's start on the busy machine.

### The final code

On AMD EPYC virtual machines: `local` mode on one of 8 cores, and `record` mode beside `bench` under the
[random faults](results-1.0/real-machines.md#random-faults) of 11 separate machines, with power loss, one-way partitions and slow disks.

| Commit | Mode, seed | Scenarios or faults | Acknowledgements | Entries read | Epochs | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| 4664fc3 | `record`, 11 | 45 | 566,798 | 2,742,973 | 169 | 0 |
| 75e8608 | `record`, 12 | 40 | 396,476 | 1,991,053 | 123 | 0 |
| 072d22b | `local`, 31 | 32, all kinds | 97,091 | 585,990 | 291 | 0 |
| 072d22b | `local`, 32 | 28, all kinds, 5 controllers | 82,482 | 565,412 | 203 | 0 |
| 072d22b | `local`, 33 | 32, all kinds | 84,415 | 674,582 | 270 | 0 |
| 072d22b | `local`, 34 | 40, all kinds, 5 controllers | 129,596 | 863,482 | 342 | 0 |
| 072d22b | `record`, 13 | 133 | 746,036 | 4,260,507 | 423 | 0 |
| 072d22b | `record`, 14 | 76 | 551,870 | 3,311,620 | 248 | 0 |
| 62609d5 | `local`, 35 | 29, all kinds | 92,778 | 580,050 | 237 | 0 |
| 62609d5 | `local`, 36 | 35, all kinds, 5 controllers | 109,550 | 654,161 | 275 | 0 |
| 62609d5 | `record`, 15 | 30, with pauses of all nodes | 163,315 | 884,512 | 95 | 0 |
| 18f02b2 (code of 9334b79) | `local`, 91 | 48, all kinds, on the shared 32-core VM | 162,490 | 950,245 | 387 | 0 |
| Shortly before 65fc8c9 | `record`, 20 | 31 | 563,133 | 2,739,254 | 231 | 0 |
| 65fc8c9 | `local`, 41 | 57, all 26 kinds | 204,133 | 1,038,376 | 507 | 0 |
| 65fc8c9 | `local`, 42 | 52, all 26 kinds, 5 controllers | 190,966 | 1,129,757 | 394 | 0 |
| 65fc8c9 | `local`, 43 | 56, all 26 kinds | 194,038 | 1,014,946 | 394 | 0 |
| a3f4f40 | `local`, 44 | 47, all 26 kinds | 174,797 | 872,404 | 353 | 0 |
| a3f4f40 | `record`, 21 | 44, with power loss of all nodes and of all controllers | 664,547 | 3,087,812 | 206 | 0 |
| cffd397 | `local`, 45 | 53 | 185,920 | 982,112 | 382 | 0 |
| cffd397 | `record`, 22 | 19, of which 12 were power losses | 281,880 | 1,360,184 | 101 | 0 |
| 1b41072 | `local`, 46 | 29, on 4 cores | 103,074 | 686,600 | 198 | 0 |
| 697edf3 | `local`, 47 | 52; a first attempt crashed in the audit itself, on a missing directory | 186,443 | 1,005,947 | 442 | 0 |
| 5a7d9d3 | `local`, 51 | 61, all 27 kinds, on 8 cores of the shared VM, as the next two | 214,152 | 1,410,514 | 494 | 0 |
| 5a7d9d3 | `local`, 52 | 59, all 27 kinds, 5 controllers | 199,159 | 1,362,273 | 433 | 0 |
| 5a7d9d3 | `local`, 53 | 63, all 27 kinds | 227,862 | 1,478,582 | 506 | 0 |
| 5a7d9d3 | `record`, 54 | 33, of which 26 were power losses: 13 of all nodes and 10 of all controllers | 304,741 | 1,875,054 | 172 | 0 |
| 1db876c | `local`, 61 | 48, all 27 kinds | 177,226 | 1,166,171 | 347 | 0 |
| 1db876c | `local`, 62 | 47, all 27 kinds | 162,105 | 1,074,962 | 389 | 0 |
| 1db876c | `local`, 63 | 48, all 27 kinds | 161,827 | 1,052,528 | 378 | 0 |
| 4dede27 | `local`, 64 | 48, all 27 kinds | 160,543 | 1,065,519 | 380 | 0 |
| 4dede27 | `local`, 65 | 51, all 27 kinds | 169,931 | 1,061,338 | 402 | 0 |
| 657c7d1 | `local`, 66 | 59, all 27 kinds | 206,997 | 1,275,949 | 431 | 0 |
| 657c7d1 | `record`, 67 | 25, of which 11 were power losses: 4 of all nodes and 2 of all controllers | 341,755 | 1,980,921 | 147 | 0 |

Seed 54 had 4 nodes with 2 cores and 5 controllers with 1. Another model ran it, and the auditing model read its report and the
process logs, which show 14 or 15 starts of each node. That run covers neither the command line nor trimming: no log's start offset
moved. The likely cause is that the recorder sent each trim once, even during an outage. It now repeats it until a leader answers.
Seed 67 had the same machines, used the command line and trimmed a log. A model that wrote parts of the code ran it.

### Release 1.1

All with `--secure --retention-age` and the client library, on the shared 32-core VM at a load average of about 100.

| Code | Mode, seed | Scenarios | Acknowledgements | Queued events | Checkpoint calls | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| 1fb19df | `local`, 101; an outage suspended retention, which the recorder now resumes | 16 | 67,588 | 4,115 | 1,974 | 0 |
| With the fixes of findings 9 to 12 | `local`, 102 | 31, all kinds | 132,436 | 10,244 | 2,627 | 1 of P7 |
| cdd9646 | `local`, 102 | 20 | 84,478 | 8,138 | 1,607 | 2 of P7 |
| cdd9646 | `record`, 104 | no faults | 42,095 | 1,953 | 2,026 | 0 |
| cdd9646 with the fix of finding 7 | `local`, 102 | 22 | 95,390 | 7,387 | 1,808 | 0 |

## Findings

1. **P7 was violated after trimming. Fixed.** The head admitted an append whose predecessor had expired, reasoning that
   an expired id can never be appended later. But the append *before* the expired one can. With ids 10 to 12 trimmed, a
   client pipelines 100, 5 and 101. Request 100 is dropped, 5 is refused as expired, 101 gets offset 4, and the retry of 100
   gets offset 5. It needs ids out of order; the Java client is exposed only if the trim falls between its lookup and its
   append. Reading `AppendAdmission` found it, and real processes reproduced it. Neither the simulator nor the runs above
   had: the audit's ordered writers use increasing ids on the trimmed log. The head now answers `PREDECESSOR_MISSING`;
   the test is `refusesAppendWhosePredecessorHasExpired`.
2. `docs/wire-protocol.md` sufficed for a client that worked on its first run. It does not specify the JSON of `Admin`,
   which was taken from `AdminRequest.java`. The page now specifies it.
3. **P7 was violated when an append was repeated after `UNKNOWN`. Fixed in `0f98900`.** 18 of 200,000 simulator seeds
   showed it; see [client-ordering.md](client-ordering.md). The recorded clients never abandon an append, so no run above
   could. The auditing model read the fix and found every retryable refusal of an append recorded as a drop.
4. **A restarted node could be told to exit as a duplicate of itself. Fixed in `072d22b`.** 5 of 1,000,000 seeds showed
   it; see [simulation.md](simulation.md). The auditing model wrote this four-line fix and its test, and the model that
   owns the controller's rules applied it.
5. **Balancing could repeat without end. Fixed.** In the soak of 65fc8c9, 254 epochs followed in 124 s without a fault or an
   append. The balancer moves a replica to a node that has most of a small log to copy. `LearnerPlanner.chooseCheaperReplica`
   ignores the move, so a former member displaces its target. The move ends, the former member is surplus, and 10 s later
   the balancer starts again. No promise was broken, so no checker reported it; it showed in the progress output.
   No replica now displaces another during a move; the test is `finishesMovesAlthoughFormerMembersHoldTheLogs`.

6. **Two defects in new code, found by reading `19c206d..5a7d9d3`. Both fixed.** After an adoption, a client's first append under a
   log's new name used the stream of its former name and got a false `UNKNOWN_TOPIC` (`19eff4e`). And a stopping head's
   successor was no longer the member that `Stopping` names, which cost time only (`7d98317`). The same reading found no loss of
   data and no weakened test. The auditing model wrote that range's changes to `bench` and to the reload of security files, so
   these had no independent reader.

7. **P7 was violated while a topic was unresolved. Fixed.** The successor of a failed append was checked only at routing, so it waited
   for the topic. Its timeout then ended valid appends behind it, and later ones passed those. Two runs showed it at a cold client's
   start. `UnresolvedTopicOrderTest` also covers a failure of one log that ends the appends to another.
8. **P7 was violated around a failure's callback. Fixed.** This was the first, wrong guess at the cause of finding 7, and a test showed it
   to be real too. A thread that the callback had notified got one append refused and the next accepted. Treating each such refusal as a
   new failure would refuse a continuous submitter forever, so the submitter waits for the callback, unless that is blocked.
9. **Refused appends exhausted a node's heap. Fixed.** Dropped streams had a limit for each connection, and none in total. Nine connections
   with 90,000 client ids each ended a node with a heap of 256 MiB. With a shared budget it survived 24.
10. **One bootstrap node with a rejected certificate failed a client's first operation. Fixed;** see `RejectedCertificateTest`.
11. **An HTTP batch with a permanently refused line got 503. Fixed.** Valid lines behind oversized headers were also marked as not retryable.
12. **A callback that waited through `allOf` or a latch stopped its event loop for good. Fixed** by a watchdog. An interrupt does not end
    `join`, and would end listeners that block only for back pressure.
13. **A follower's client index had no back pressure. Fixed.** Syncs now wait for a late checkpoint, which works in every role.
14. **P7 was violated if a failure's callback notified a thread and then blocked. Fixed,** unless it blocks on a lock of that thread,
    which the library cannot distinguish from a thread that was not notified. After 2 s the refusal is synchronous. Making every such
    refusal synchronous would reorder the results of applications that lock. This and the next three fixes had no independent reader.
15. **P7 was violated when keyed appends timed out before their topic was resolved. Fixed.** One failure for each key would refuse
    valid repeats of keys that share a log, so `TopicFailure` defers the choice until the layout is known.
16. **The hint table had no back pressure. Fixed** as in finding 13, at twice its limit.
17. **One plain entry blocks the compaction of a checkpoint log. Fixed.** Commit 8bcfdcaf moved such entries to log 0 and was reverted,
    because an acknowledged entry changed its offset and client id, which breaks P1. The head now refuses an entry that is no checkpoint.
    It does so after deduplication: a refusal on arrival would report a retry of an entry of 1.0.0 as not stored. Such an entry stays, and an alert reports its log.

Reading stream replay, checkpoints, hints, trimming, range copies, the commit rule, the read barrier, the coverage rule
and the client's retry logic found nothing else.

`1dc6300` lets `wipe_directory` accept a missing directory. A model that did not write it found the audit as strict: the process
starts on an empty disk either way, other errors still raise, and no check changed. The crash did show that nothing waited for a
spare or a controller to start, so the audit now checks that at its end.

## Not checked

- Full disks, and the timing of P5 in `record` mode. `PREDECESSOR_MISSING` is rare in these runs, so the rule of finding 3
  rests on the simulator.
- Overlap of leases (P6) and a controller's votes (P8), which a client cannot observe.
- Load above about 1,000 new appends/s from the recorder, logs above 275,000 entries, and payloads above 9 KB.
- Restricted credentials, retention by size, the Kafka gateway, power loss under a disk queue, the operator's recovery commands, and topic generations after a restore. The Maven tests cover these.
- The targets for waits, throughput and size, and the memory limits. They are measurements, which `bench` makes.
- The Raft startup code and most of the planner were exercised but not read.

Corruption that no read has found yet stays on a disk during later scenarios. A run could therefore destroy all copies of a
batch, which is outside the fault model. None did; the printed fault list would show it.

## Power loss on separate machines, at 429763ad

Two recorders, one with `--retention-age 30`, drove one TLS cluster of six nodes and three controllers for 130 s. One node lost power,
all nodes did twice, two controllers did together, and two nodes were cut off for 5 s. Neither history had a violation.

## Runs at 13ae4f68

Four local runs of 300 s with TLS, on 8-core machines, ran 124 fault scenarios without a violation. Two had a retention of 20 s.
At d076340b, the histories of stock Kafka clients had no violation in 530,990 acknowledged records.

On 2 cores, one of two executions of `BenchmarkIT.keepsEveryPromiseUnderSeededFaults` failed without a violation. A chain and a wiped controller
restarted together and needed 22 s, so the next fault found no head within its 10 s. The cause of the slow start is not traced.
