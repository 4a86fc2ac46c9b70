# Independent checks

A model that wrote none of the product's code listed the promises of the requirements and the manual, recorded real clients on real processes during faults, and checked the records.
The two earlier rounds, at the end of this page, kept their scripts outside the repository, and those are lost. So the third round extended `testing/audit`, and anyone can repeat it:

```sh
./mvnw -Dquick -DskipTests package
MINIO_SERVER=... testing/audit/run suite --tarball tools/distribution/target/chainlog-1.2.0.tar.gz
```

## The promises of 1.2.0

Every scenario runs the checks of P1 to P8. The clients are raw native ones, HTTP, the command line and the Java library, and in most scenarios Kafka's Java client.

| Source | Promise | Scenario and check |
| --- | --- | --- |
| Requirements, P1 | An acknowledged append keeps one offset while a member survives | All: `check_acknowledged_entries`; for library and Kafka events, `check_events_are_stored_once` |
| P2 | A request occupies at most one offset; a retry gets it, or `REQUEST_ID_REUSED` or `REQUEST_EXPIRED` only where that is true | All: `check_deduplication`, with retries of any age, shuffled ids and conflicting payloads. `client-ids`: after evictions from the cache |
| P3 | No gaps, all readers agree, and a subscription neither skips nor repeats | All: `check_readers_agree`, `check_kafka_reads` |
| P4 | Reads and queries are current and committed | All: `check_reads_are_current`, also on paused and cut-off nodes |
| P5 | No false acknowledgement; a refused append is never stored | All: `check_false_outcomes`. Outages in `processes`, `network`, `gateways` and `sites` |
| P6 | One head | All: `check_single_head`, one admitting node for each epoch. Leases are not observable. |
| P7 | A client's order is kept; an abandoned append commits before later ones or never | All: `check_client_order`. The second half is not checked in `upgrade`. |
| P8 | An old or empty disk catches up first | `processes`; the final read of each member in all: `check_final_replicas` |
| Availability | Chains become whole without an operator; appends continue while one node is faulty | All: 45 s after each fault. `starvation`, `sites` and `archive` also during one |
| gateways.md | The guarantees are unchanged; native clients leave a killed, paused or cut-off gateway | `gateways`: all checks, with a writer that has the same appends at several gateways; a new append within 10 s |
| security.md | A limited gateway certificate reaches no other topic | `gateways`: an append and two reads with a full credential are refused, and the topic stays empty |
| operations.md | The upgrade rolls, rolls back and is finalized only when all servers run it; the previous release then exits | `upgrade` |
| sites.md | The loss of a site loses nothing and needs no operator; no epoch commits in one site; replicas return | `sites`: `check_sites`; appends within 30 s of an outage; a member in each site within 60 s |
| archive.md | No trim before the upload; trimmed offsets and ids are served; archivers and the store may fail; it is readable without a cluster | `archive`: the history records no trim, so every unserved offset is a violation; `archive verify`; `read --archive` |
| restore.md | Archived entries keep their offsets; no offset is assigned again; a retry gets its offset, or one after the gap | `archive`: `check_restore`, through the cluster and from the resumed archive |
| membership.md | After an accepted loss no offset is assigned again, and the gap survives restarts, copies and a trim | `loss`: `check_restore`, also with librdkafka; `log compare` |
| kafka.md, cli.md | A trim is exact in every interface from each member's next poll | `trims`: `check_exact_trims` |
| kafka.md | A fetch that was read ahead equals the log, also after a failover or trim; `chainlog-request` names the request | All with Kafka: consumers with fetches of 8 KiB and pauses of up to 2 s |
| kafka.md | Groups lose no record, and committed offsets are current | `testing/kafka-history`, with librdkafka too; `--gateways 2` puts them behind gateways |
| P9 | Only replaced entries and expired tombstones are removed; a reader of a value gets its tombstone | `compaction`: `check_keyed_scans`, over HTTP and Kafka |
| java-client.md | A disk queue appends each event once and in order, and has synced it when `enqueueEvent` returns | All: kills and backups. `queue`: eight threads, and `check_syncs` on a trace of the system calls |
| java-client.md | A checkpoint returns its last save, and a stale save is refused | All: `check_checkpoints` |
| quotas.md, placement.md, devices.md, controllers.md | Quotas, moves, the Python outbox, adoptions, `archive expire`, `--until` and drills | Only the earlier rounds |
| Others | Latency targets, a server's power loss, wrong clocks, full disks, lost ranges inside a log or a snapshot, ids from before an archive, damaged archive objects, `compact,delete`, revocations | **Not checked independently.** The simulator, the system tests and the benchmark cover them. |

## Method

Each scenario has its own network namespace, with a host for each server or site. Disks are synced, and no fault drops unsynced writes.
The clients append 300 to 1,000 small entries a second, and up to 2,000 more in the scenarios for devices and client ids. That is far below the product's rates, because the recorder is one Python thread.
Servers have the default `failure-timeout`, no warm-up and no optimizing compiler, which took most of the processors after each restart.

A scenario passes only if it has evidence of its mechanisms, such as removed tombstones or retries on both sides of a gap, and if the checks report each violation that is then planted in copies of its history.
There are 24 kinds, of which 14 to 19 fit a scenario. No metric shows a node's seal rounds, so `devices` only meets their conditions.

## Results

The last run was on def701d9 with seed 1, four scenarios at a time. Its 17 processors also ran the CI, and the host stole 15 to 45% of them, so it is incomplete.
Only the fix of the order after a blocked event loop changed the product afterwards.

| Scenario | On def701d9 | Last pass, if not then |
| --- | --- | --- |
| `sites` | passed: 105,716 entries, 152 epochs, 18 of 18 planted violations reported | |
| `trims` | passed: 64,299 entries, 89 epochs, 18 of 18 planted violations reported | |
| `compaction` | passed: 58,020 entries, 89 epochs, 16 of 16 planted violations reported | |
| `network` | passed: 78,475 entries, 176 epochs, 17 of 17 planted violations reported | |
| `starvation` | passed: 46,291 entries, 30 epochs, 17 of 17 planted violations reported | |
| `devices` | passed: 262,450 entries, 125 epochs, 14 of 14 planted violations reported | |
| `forwarded-devices` | passed: 140,170 entries, 60 epochs, 14 of 14 planted violations reported | |
| `queue` | passed: 41,757 entries, 70 epochs, 15 of 15 planted violations reported | |
| `loss` | passed: 13,602 entries, 40 epochs, 19 of 19 planted violations reported | |
| `gateways` | **Failed by timeout.** The chains were not whole 45 s after all processes were killed: the servers took 17 to 24 s to start, and the controllers held three elections. The checks of the record found nothing else. | 586ac85f |
| `archive` | **Failed by timeout.** While the store was down, one client's backlog took more than 20 s, although 327 of its appends were acknowledged. The harness then left the store down, so the final read failed and unread entries were reported as missing; it now restarts it. | 5fd5f5d8, and 2eb325be |
| `processes` | **No verdict.** The run was ended after 475 s, before its check. | 5fd5f5d8 |
| `upgrade` | **No verdict.** The run was ended after 475 s, before its check. | 586ac85f |
| `client-ids` | **No verdict.** The run was ended after 475 s, before its check. | 5fd5f5d8 |

`testing/kafka-history/run --gateways 2` passed on 5fd5f5d8 with five of its ten faults: 232,200 records, each consumed by both groups. A run with all ten was ended after 470 s, before its check.

## Findings before the last run

| Observation | Explanation |
| --- | --- |
| **An append was acknowledged behind 12 refused ones whose failure the application could not have seen** (P7; `local`, 5fd5f5d8). | A defect of the Java client. The watchdog had refused an append of a blocked event loop. When the loop resumed, that append's failure ended later ones, but counted as seen at once, because its callback had already run. A program of 25 lines showed it in two of two runs. With dbd78683 the later append is refused in both. |
| After a site was wiped, one chain stayed in two sites for 71 s, and a move for balance went from one node to another of the same site meanwhile (74b13ed6). | A defect, which the first round had seen once. A standby that was dropped in the outage was avoided for 60 s and blocked its site. With 71605bf8 the same seed passed: chains were spread after 0.4 to 24 s. |
| Chains were not whole 45 s after three nodes were killed. | Two scenarios shared five processors, of which the host stole half. The nodes took 27 to 33 s to start, and the controllers held four elections. A scenario now gets four processors; its limit and seed are unchanged. |
| Nothing was trimmed for 120 s in `archive`. | The scenario was wrong: an outage suspends an age limit, as documented. It has a size limit now, with the same wait. |
| A planted violation was not reported in `trims`. | It was planted in another log than the one checked. |

Wrong guess: I expected that a Kafka fetch that was read ahead, and is kept for 5 s, would serve entries below a later trim. No such read occurred in 39 trims.
The kernel of this machine has neither `netem` nor `ss -K`, so packets are lost by short cuts of a link, and no single connection is reset.

## Second reading of changed tests

| Test or invariant | Verdict |
| --- | --- |
| `QuotaScenarioTest.keepsTheRateAcrossFailovers` | Its limit had been raised from 115% to about 127% after it failed. The limit is restored, and the cause fixed: the credit came from two nodes' wall clocks. |
| `ReferenceLog.recordRestore` | It excused `REQUEST_UNDECIDABLE` for every unrestored request of an archive that began late. It now excuses only those from before the archive's first confirmation, with a test. |
| `LoadBalanceTest.spreadsHeadsOfLostNodeOverManySuccessors` | Weaker by design: with copysets, a survivor among 30 nodes gains four heads instead of two. The former limits hold on 10 nodes. |
| `StarvedNodeTest` | Two tests follow a rule that was reversed on purpose: stolen time now shortens a chain only after a lasting wait. They assert both bounds. |
| `CompactedRestoreScenarioTest` | After two of ten seeds failed, it ran five, with larger compactions. With ten seeds and small compactions again, it found a defect: an empty history with a damaged document blocked a restore. That is fixed. |
| `CopysetTest` | Its bound on links after a repair is gone, because repairs are now spread on purpose. Its bound on replicas is tighter. |
| The benchmark's `SlowLinkHandler` | Not weaker. It delays the same bytes, and only stops announcing reads that it still holds back. |
| All other changes from 9c538249 to 41309e31 | Read as diffs of existing files. They add assertions, remove the exemptions of fixed bugs, or follow renamed and removed code. |

## Second reading for 1.3.0

A model that wrote none of these changes read every changed test, checker and harness since 20674dea, the earlier ones that had no second reader, and those that a review of 1.2.0 had named as weakened.

### Weaker, and restored

| Test or checker | Finding |
| --- | --- |
| `allowLossOfUnconfirmedEntries` | The simulated operator waived P1 for a log's unconfirmed entries, for the rest of the run, even where its comment promised that all entries stay. That could hide a regression of the fixed part of `last-entries-of-sole-survivor`. Now only the expected failure calls it. Seeds 0 to 7,999 pass on 2292cefe. A rare later seed may show the open part. |
| `FailoverTest.deletesFormerReplicaOnlyAfterChainIsWhole` | It had gained a load to pass. It is idle again, and passes. |
| `ReleasedFormatsIT` | It tolerated repeated entries and a halt in every fixture. Those before 1.2.0 tolerate neither again, and pass. |
| `SlowLinkScenarioTest`, two slow members | It checked only their removal. Throughput does not recover: [`two-slow-members`](bugs/slow-uplink.md) is now an expected failure. |

### Changed for a documented behaviour

| Tests | Behaviour |
| --- | --- |
| `LoadBalanceTest`, `OperationsTest`, `FailoverTest` | A copy starts after 10 s of silence, not 1.5 s. Each wait grew by the difference (membership.md). |
| `SlowMemberTest`, `StarvedNodeTest` | Slowness counts only with appends, and steal only on a busy node (failure-detection.md). The former inputs have tests of the opposite result, and the limit of 300 ms is back. |
| `DeadNodeRestartIT`, `ControllerRestartCheck`, `RestoreTest` | A full restart with a dead node needs `log resume --all`, and an adoption `--current-disks`. The simulator still requires the automatic case if the nodes kept running. |
| `OffsetReuseScenarioTest`, `ReplacedDiskAdoptionTest` | After a restart of all nodes, an adoption without one disk now leaves a gap (membership.md). The new test keeps every entry, and running nodes still leave no gap. |
| `CatchUpRateLimiterTest` | A paused reader saves 64 reads, not none. The rate is the same, and the burst is asserted exactly. Only the class's comment documents it. |
| `CheckpointStoreTest` | A checkpoint with a lost value is listed, and the scan reports that it is incomplete. |
| `AbandonedAppendTest`, `DetectionScenarioTest`, `ClusterTimeTest`, `CredentialTest`, `DataFileDumpTest`, `RebuildScenarioTest` | An expected failure became passing tests, and a narrower expected failure where a part remains. The resend that the first had demanded breaks P7. |
| `ArchiveAdoptionScenarioTest`, `ArchiveRootTest` | A fix was reverted. Its scenario is an expected failure of `backup-offsets`, and the unit test of the removed code is gone. |
| `CongestionTest`, a resent upload | Its assertion now holds from the second change of the head, not the first: [that fix hid an unreachable head](bugs/slow-upload-moves-head.md). `slow-upload-restarts` lists the moves, and its expected failure shows the restarts that cause them. |
| `compactsWhileTheStoreAndTheArchiversFail` | It is right to damage no object: one stops trims until an operator acts (archive.md). Two traced seeds waited only for damaged objects, store failures and the backlog; two seeds that failed at 60 s passed offset 400 after 136 and 163 s. The operator's interval is not the whole cause: with 1 s instead of 10, two seeds still miss 60 s. |
| `UpgradeIT` | It starts from 1.2.0. A rolling upgrade from cluster version 3 is left to the simulator. |
| `LoadBalanceTest`, `CopysetTest` in a ring | Two neighbours take the heads (placement.md). `copies-after-loss-in-ring` has no test. |
| `ReconnectStormTest`, twice the connections | Without an outage, a queue of handshakes equals a frozen head, so the former count contradicts the failover in 300 ms. It holds after an outage. |
| `BusyLogFailoverTest` | Echoes now tell a backlog from a cut link, so the deleted test's cut is a fault. `removals-on-busy-hosts` has no test. |
| The site check, `TailingReader`, `SimulatedCompactor`, P2's exception, `LastCopyIsKept`, `ArchiveRestoreIT`, `KafkaProtocolIT`, `FullDiskTest`, the operator's `declare-lost`, the epochs behind a rebuilt head | Each allows what the manual states. `SimulatedCompactor` would still miss a second, false recovery after a real one. |

### As strict, or stricter

- `CostedThreads`: `SaturationScenarioTest` and `LoadPlacementScenarioTest` also pass without its new limit of 20 ms for a chunk. The cheaper catch-up applies only to the new model of stolen time.
- `recoversTheEndAgainIfTheFirstHeadFailsBeforeAnyMemberHasIt` still drops every `Follow` of the running epoch. `RecoveryTest` and `ShortChainScenarioTest` changed only their setups.
- `ClientQueueScenarioTest` ignores queued reports, which move no idle head, but adds packet loss and keeps its check of the epochs.
- `ModelNode`, `DamagedDirectoryTest`, `AppendBudgetTest`, `ArchiveRestoreTest`, the Python tests and the Kafka system tests.
- Restored by their authors: the operator no longer synchronizes clocks, the restart check needs no third host, and `CompactedRestoreScenarioTest`, `LateReaderScenarioTest`, `QuotaScenarioTest` and `letsASlowUploadFinish` have their cases, seeds and limits.
- Shown by expected failures: `saturated-reconnect`, `frozen-head-at-reconnect`, `starved-nodes`, `tied-clocks`.

**Not restored, and not run:** the audit has no age limit with an archive and no optimizing compiler, the benchmark `sites-delay-short.json` keeps half its rate, and the adapted reproduction scripts were not read.

## The first two rounds

These mechanisms had only been checked by their authors' tests. A model that wrote none of the code listed the documented promises,
recorded its own clients on real processes during faults, and checked the records with its own checker. It found no violation.
The scripts are not in this repository.

### The promises

| Source | Promise | Checked by |
| --- | --- | --- |
| Requirements, P1 | An acknowledged append keeps one offset | Each acknowledgement against the final log |
| P2 | A request occupies at most one offset, and a retry gets it | The final log; retries from a second client, and lookups |
| P3 | No gaps, and all readers agree | Every byte of each payload, for Java subscriptions and Kafka consumers; each member's replica, except in the scenarios for quotas and the archive |
| P4 | Reads are current and committed | Latest-offset queries against earlier acknowledgements; reads of the newest and of random acknowledged offsets |
| P5 | No false acknowledgement | No refused append is stored. None is acknowledged while a site is alone, a chain may not recruit, or the controllers halt |
| P6, P8 | One head; an old or empty disk catches up first | Only indirectly, by P1 to P4 and by one member list for each epoch |
| P7 | A client's order is kept | The final log, also for a client with an append timeout of 400 ms |
| Availability | Chains become whole again, and only the listed cases need an operator | Acknowledgements within 45 s and whole chains within 60 s |
| sites.md | The loss of one site loses nothing and needs no operator; no running epoch has fewer than `min_sites` sites; nine controllers survive a site plus a restart; readers use their site | Faults below; status twice a second; received bytes by source address |
| sites.md | Outage wait, copy volume and sources, return of heads, `site drain`, `site declare-lost`, latency targets | **Not checked** |
| placement.md | Heads move by themselves; rebalances and drains complete; a standby can share a node and joins in the epoch of a removal | The epochs in status |
| placement.md | Thresholds, rates of moves, disk limits, quality of the balance | **Not checked** |
| quotas.md | A credential's quota covers all its protocols, gateways and client ids; a prefix gives each name its own; status lists throttled senders | Stored bytes by timestamp, against the rate plus the documented bursts |
| quotas.md | Equal shares, a light client's latency, quotas by topic and client id, no failover from a quota | **Not checked** |
| archive.md | No trim before the upload; archivers may be doubled, paused and killed; trimmed offsets and request ids are served; appends continue without the store; `log trim` beyond the archive is refused; it is readable without a cluster | Status; the history; `archive verify`; `read --archive` after all servers were killed |
| archive.md | Damaged objects, recovery of lost entries, conflicting histories, search by key or time | **Not checked** |

### Method

Each scenario has its own network namespace. Java clients, librdkafka and HTTP clients append 1 KB entries, at 150 to 300 a second in all and mostly to one log.
Only the scenario for quotas has TLS, gateways and the default `failure-timeout`. The others use `oversubscribed` and 200 ms. Disks are synced, and no fault drops unsynced writes.
A scenario passes only if status, metrics or counters show that each of its mechanisms occurred.

| Scenario | Faults |
| --- | --- |
| Sites: 9 controllers, 8 nodes, a namespace for each site | The leader's site is cut off from the servers but not from the clients. Another is cut off from both. The leader's site is killed, and then the next leader restarts. One site, with half of the nodes, runs alone for 8 s. Its directories are deleted under load while a second site is still cut off. |
| Placement: 5 nodes, and a sixth | A head is killed, and a moved head is paused. The head of a log with a shared standby is killed, or its middle is paused. A rebalance's target is killed, and a head is paused during another. A drain meets a crash of a member and of the controller leader, and a pause. The drained directory is deleted. |
| Restart: 7 nodes, no standbys | All controllers restart with a dead member, and with four dead nodes. A chain with one member waits to recruit. The controllers return from snapshots that predate all three members of a log, which are dead, while its former members run. An adoption follows. |
| Quotas: 4 nodes, 2 gateways | Two credentials exceed 200 kB/s: one with Java clients, and one with HTTP and Kafka. Java and HTTP send both directly and through gateways. Then 200 client ids flood without a quota. Heads and gateways are killed and paused in both parts. |
| Archive: MinIO, 2 archivers, retention of 200 kB | Each archiver is paused, and one is killed with a head. MinIO is killed during a failover and a replay, and paused while a member loses its directory. |

### The checker detects violations

- After each passing run, it plants 11 kinds of violation in copies of that history, and must report each.
- The scenario for sites fails with `--min-sites 1`: it reported 1,520 acknowledgements while one site was alone, and active epochs in one site. After that site was deleted, no log resumed.

### Results

Two full runs on 9eccdc42, on 9 cores of a shared machine, took under 4.5 minutes each. Each scenario also passed on 9087b810. Both runs paused the middle beside the shared standby; a third run of that scenario killed the head, and passed.

| Scenario | Entries | Queries | Evidence |
| --- | --- | --- | --- |
| Sites | 14,214; 12,859 | 2,086; 1,916 | 5 outages in status in each run; each of four readers got at least 89% of its bytes from its site in one interval of 3 s |
| Placement | 23,770; 23,289 | 1,764; 1,714 | 5 and 1 head moves; in each run a shared standby joined, replicas moved to the new node, and the drain ended |
| Restart | 6,416; 6,659 | 1,058; 1,116 | Status named the dead member, the wait for a recruit, and both halts |
| Quotas | 14,856; 18,681 | 998; 982 | 0.97 to 1.02 times the quota without faults, and 1.01 to 1.18 across two failovers; 584 and 1,098 `OVERLOADED` refusals |
| Archive | 7,964; 6,595 | 904; 716 | 7,579 and 6,211 entries were trimmed and read back; status showed the store's failure |

### Observations and failed attempts

- With the 20 JVMs of the sites on three saturated cores, appends once waited 7.9 s after the leader's site was cut off: the next leader committed nothing for 2 s and stepped down.
  On six cores, the waits after a site's fault were at most 2.2 s. On three cores, Java readers of one run took most bytes from other sites, probably because they avoid a member that was late.
- librdkafka once confirmed a record without an offset, so the checker requires only that such a record is stored once. I did not trace the cause.
- Two scenarios on three cores were slower than in sequence, because JVM starts dominate. One timed out while it read its archive from every member.
- No shared standby appeared while the nodes were 39% idle, as documented. The scenario now starts most clients after it has one.
- A read from a named member retries until its timeout if the balancer has just moved that replica. The checker skips such a member if an epoch confirms the move.

### Restores, compaction, Python devices and adoptions

A second model that wrote none of the code checked these on 1b94a801 and 0b269059, on three to six cores of a shared machine. It found no lost, repeated or changed entry.
Each scenario but the last has a checker of its own, which must report violations that are planted in copies of the record: 25 kinds in all.

| Scenario | Faults | Checked | Size of a run |
| --- | --- | --- | --- |
| Restore from MinIO, with `BillingReader` | Archivers, heads, billing and MinIO are killed or paused. The archivers stop 3 s before every server is destroyed. A restored head is killed. | Three ledgers (current, behind, new) bill each event once. Entries and checkpoints are unchanged. Retries get their offset, or one above all earlier ones. | 3,854 and 5,483 archived events; 312 and 315 acknowledged but not archived; appends 8 to 15 s after the command started |
| A drill, in the same run | It appends, saves a checkpoint and runs an archiver. | No object changes. `expire`, `set-archive` and a late `resume` are refused. | 60 and 79 objects |
| `archive expire`, and another restore | None | Only older entries go. A sample of retries gets `REQUEST_EXPIRED` exactly below the start. | Over 500 entries of each log |
| `--until`, `resume`, and a restore of the newest history | None | Retries, group offsets, and Kafka readers before and inside a gap | 400 events |
| Compaction and DeleteRecords, also with tombstones that expire | Heads are killed, paused and wiped; all nodes are killed. | Kafka, HTTP and native reads have the order, the content and each key's latest entry. Kafka's start is exact. | About 10,000 entries, 40 reads of a log, and 17 deletions |
| Python outbox and reader, through two gateways | About 76 kills and pauses of devices, a reader, gateways and heads; an outbox returns from a backup. | Each enqueued event is stored once and in order, and the readers equal the log. | 10,000 events |
| Two `--from-backup` adoptions of one backup | Topics are re-created, and one is created, between them. | Offsets rise, and the backup's entries are there. | 1,500 offsets |
| All controllers and a standby are killed | Twice | Appends resume without `log resume`; P1 to P7 | 4,126 entries |

- **Retries of archived requests moved healthy heads** every 5 s, and each move restarted the searches: about 120 retries of one client with random ids did not end in 70 s.
  After ef732d4d, 949 retries caused no move, and 141 such retries took 60 s on three saturated cores. Three moves remained in the first 7 s of that run's second restore; their cause was not traced.
- **DeleteRecords leaves the earlier records of its batch readable** through HTTP, although kafka.md said "any record". The page now says so, and the check requires that only one batch is left.
- Not checked: TLS, large archives, damaged objects during a restore, `compact,delete`, losses in a snapshot topic, and a device's power loss.
