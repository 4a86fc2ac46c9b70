# Deterministic simulation

## Problem

The promises must hold in interleavings that runs on real processes reach rarely and cannot repeat.
A million seeds must be affordable, so the budget was 20 ms per seed.

## Choices

- **Invariants compare with a reference log**, built from every replica's commit offset after every
  step, and not only with the clients' history. A violation is then reported at the step that causes it.
- **Consensus is a model.** Ratis has its own threads and clocks. Its startup filter has separate tests.
- **Each seed enables a random subset of fault kinds**, and some faults follow a new epoch within
  milliseconds. No alternative was measured.
- **A crash can replace any file operation.** With atomic disk tasks, no power loss would fall between
  a write and its sync.
- **Messages are objects.** The codecs have their own tests.

40,000 seeds took 188 s on 4 threads of a shared, saturated 32-core machine: 19 ms per seed and thread,
with about 10,000 events and 6 simulated seconds each. That was before the permanent-fault phase.

## Bugs found

| Found in | Cause | Regression test |
| --- | --- | --- |
| About 1 seed in 160 | After a whole chain failed, the first member to restart was dropped into an epoch of the two dead ones. If their disks were gone, nothing covered that epoch, and the log needed `accept-data-loss`. An epoch now needs a member that polls. | `keepsRestartedSurvivorWhileNoOtherMemberPolls` |
| One seed of a scenario test | The first fix was too weak: a dead member counts as live for 500 ms. The member must now have polled within 150 ms. | `keepsAcknowledgedEntryAboveTheSurvivorsCommitOffset` |
| About 1 seed in 300 | `REQUEST_ID_REUSED` was answered from an uncommitted original, which could still be truncated. It now waits for the commit. | `refusesReusedIdOnlyAfterTheOriginalCommits` |

No seed lost, duplicated or reordered an acknowledged entry.

The first race cannot be closed: the members of a new epoch can lose their disks just after they poll.
The simulated operator therefore runs `accept-data-loss` if status names it and every member of that
epoch has lost its disk (3 of 40,000 seeds). The invariants still allow no loss.

## Large runs

On 8-core AMD EPYC virtual machines, a seed takes 17 ms of one core.

| Commit | First seed | Seeds | Failed | Cause |
| --- | --- | --- | --- | --- |
| 4664fc3 | 2,000,000 | 200,000 | 18 | P7, after an append with an unknown outcome was repeated; see [client-ordering.md](client-ordering.md) |
| 0f98900 | 2,000,000 | 70,000 | 0 | |
| 83d0fab | 2,070,000 | 300,000 | 1 | After `accept-data-loss`, status listed a destroyed node as `DIVERGED` from its stale report. No data was affected. |
| 75e8608 | 3,000,000 | 1,000,000 | 5 | A leader discounts its own pause by moving each node's last poll forward. A dead process then seemed to poll, and its successor was told to exit as a duplicate. The test is `acceptsNodeThatRestartsJustBeforeLeaderPause`. |
| **072d22b** | 4,000,000 | **1,000,000** | **0** | |
| 62609d5 | 5,000,000 | 210,000 | 0 | |
| **a3f4f40** | 22 ranges from 11,400,000 | **1,000,000** | **0** | |
| cffd397 | 30,000,000 | 15,000 | 0 | |
| **1db876c** | 0 | **1,000,000** | **0** | |

At these rates, CI's 4,000 seeds would miss each of the three defects in most runs.

The run on 072d22b had 8.7 billion events, 75 simulated days, 104 million committed entries and 7.7 million epochs.

| Rare state | Seeds that reached it |
| --- | --- |
| A fenced epoch, with a head chosen from recovery reports | 550,099 |
| A log assembled from a reference replica | 175,393 |
| A single restarted member | 172,199 |
| A `SYNCING` member as the only survivor | 59,444 |
| A synced suffix truncated; a marker truncated | 51,933; 15,834 |
| An entry committed in a later epoch | 490,350 |
| A crash during a disk write; during recovery | 150,229; 56,488 |
| A damaged suffix; an unreadable directory | 31,547; 14 |
| A disk wiped; rolled back | 202,703; 132,579 |
| A stop after a failed sync; a refusal for a full disk | 132,246; 60,312 |
| A node declared lost; all members of an epoch lost | 137,530; 126 |
| A stale controller leader; a restored snapshot | 194,143; 281,698 |
| `REQUEST_ID_REUSED`; `REQUEST_EXPIRED`; `PREDECESSOR_MISSING` | 256,057; 125,182; 594,406 |
| An unknown outcome; a trimmed offset; copied trim state | 74,585; 39,627; 86,848 |

## Checks that were wrong, or were narrowed

- A node with an empty directory cannot create a store on a disk with no free byte. That is allowed
  now; an existing store must still open on a full disk.
- The operator's undrain request could be lost, and all of a client's bootstrap nodes could be destroyed.
  Both looked like logs that never recover.
- Two permanent faults were removed from the availability check, and the controller was not changed.
  If polls arrive but no reply does, a head stops admitting appends while status says `WHOLE`. Polls and
  replies share a TCP connection, so that should not last in production; a proxy that forwards one
  direction would cause it. The fix would be a field in each poll with the age of the last reply. The
  temporary form of the fault still runs.
- A model that did not write that change reviewed it, and found the narrowed check **less strict**. Its reason holds,
  because a node's socket times out after 1.5 s without TCP acknowledgements, but no permanent fault then cut a node's
  inbound traffic from clients, or left a head polling without replies for those 1.5 s. Both faults are back, with that
  timeout modelled. The proxy remains uncovered, and `docs/guarantees.md` states it as an assumption. The longer isolation
  from the controllers only added faults, and the wait below only excludes a second fault.
- The availability check waits until planned stops have ended. With a restart as a second fault, a chain
  of two whose head reaches no node waits, as the coverage rule requires, and may be fenced again every
  2.5 s.

## Review of changed fault tests

A model that wrote none of these changes compared each with release 1.0.0.

| Change | Verdict | Now |
| --- | --- | --- |
| The slow-disk scenario allowed epoch 4 in place of 3 | Less strict | One seed in ten has a handover, a removal and a join 5 ms later, because a removal no longer waits for the spare. The test allows only these chains, in this order, with at most 20 ms at two members, and it bounds the total time. |
| The audit repeated `chainlog append` after any exit | Less strict | Only an elapsed timeout and an expired id are accepted. A second writer has the former timeout of 10 minutes. |
| The client's test of shared route queries | Vacuous: it counted `GetRoute`, which long polls replaced | It bounds the polls and late reports of each client. Each device has its own polls by design, so the bound of 40 for a group is gone. |
| The epoch checks of P1, P3 and P8 called the product's `EpochHistory.containsBatch` | Less strict: a wrong term would have satisfied them | An earlier marker counts only if every published epoch since has the same head process. |
| The operator also gives up an epoch whose members have a damaged suffix | As strict for safety: the invariants allow only the loss of destroyed ranges. It needs injected damage on that disk | `hasDamagedEntry` ends with the disk. |
| One cloned node in a run | A fault that 1.0.0's simulator lacked, but the limit hid a halt of the leader | The halt is fixed, and any node may be cloned. |
| P2 allows `REQUEST_EXPIRED` for an undecidable id after an accepted loss | Stricter than 1.0.0 for trims, which allowed every id below the highest trimmed one. 1.0.0's runs had no accepted loss | The check of `FindRequest` shares this rule, as the guarantees state it. |
| `RaftReplicaTest` lists both authorities | As strict: no assertion changed, and `CredentialTest` covers the refusal of an unrelated one | |
| `WorkloadParserTest`'s default actions | As strict: it requires exactly the actions of 1.0.0 | |

The first audit with the stricter checks found a defect: a head change during a checkpoint save failed it with `MALFORMED_FRAME`
(`repeatsAGroupWhoseOutcomeIsUnknown`).

## Planted bugs

Output of `simulator/planted-bugs/check` at commit 471ba00, with the scenario tests and 4,000 seeds.

| Planted bug | Failed scenario tests | First failed seed |
| --- | --- | --- |
| `acknowledge-before-sync` | 61 | 0, P5 |
| `admit-without-controller-majority` | 1 | 73, P5 |
| `append-expired-request` | 0 | 11, P2 |
| `choose-reference-by-length` | 1 | none |
| `commit-before-marker` | 9 | 2, P5 |
| `commit-on-tail-sync-alone` | 61 | 0, P5 |
| `copy-without-epoch-check` | 1 | 3045, P3 |
| `cover-only-the-last-epoch` | 1 | 337, P8 |
| `deduplicate-by-high-water-mark` | 2 | 0, P1 |
| `deduplicate-committed-entries-only` | 17 | 0, P2 |
| `ignore-clock-drift` | 1 | 346, P6 |
| `ignore-dropped-append` | 2 | 47, P7 |
| `ignore-predecessor` | 2 | none |
| `report-unknown-as-refused` | 1 | 7, P5 |
| `reuse-earlier-barrier-round` | 2 | 104, P4 |
| `serve-reads-while-syncing` | 0 | 24, P8 |
| `shrink-to-one-member` | 7 | 3, P5 |
| `skip-batch-checksum` | 2 | 20, P3 |
| `skip-directory-sync` | 1 | 2878, recovery |
| `skip-file-sync` | 8 | 0, recovery |
| `skip-lease-wait-after-recovery` | 1 | none |
| `skip-lease-wait` | 1 | 267, P6 |
| `skip-read-barrier` | 4 | 14, P4 |
| `trust-one-restarted-disk` | 6 | 337, P8 |

Three were not caught at first:

- `ignore-clock-drift` needs a head that keeps its lease while it is replaced. Longer isolation from
  the controllers, and a scenario with 40 seeds, now catch it.
- `copy-without-epoch-check` needs a stale former member as the only source. It got a scenario.
- `choose-reference-by-length` first changed only one of two comparisons, and the other one still chose
  the right head. The patch now changes both.

Where the table says `none`, 4,000 random seeds miss the bug, so seeds alone are not enough.

## Named scenarios

`CounterexampleTest` has the six counterexamples to earlier reconfiguration rules. The sixth cannot
occur as stated, because a learner joins only after the new head's marker, which waits for the lease.
It runs in that form, and with grantors that restart.

| Failures known from other systems | Tests |
| --- | --- |
| 1 to 7: old-epoch write, lost fence, removed tail, partial seal, late epoch, stale command, lower latest offset | `FencingScenarioTest` |
| 8 to 13: stale commit offset, equal lengths, chain of one, lost writes, head that never returns, empty disk | `SurvivorScenarioTest` |
| 14 to 19: copying survivor, stale promotion, commit during a join, two repairs, interrupted copy, slow copy | `ExtensionScenarioTest` |
| 20 to 23: retry at a new head, old retry, truncated request, error as success | `DeduplicationScenarioTest` |
| 24 to 27: power loss, bit errors, damaged metadata, failed sync and full disk | `StorageScenarioTest` |
| 28 to 30: reconnection of all nodes, slow member, missed notification | `AvailabilityScenarioTest` |

A second model matched each of the 30 scenarios and the six counterexamples with at least one test, by the tests' names.
Scenario 28 runs with 30 nodes and no clients. The simulator has no CPU cost, so it cannot show overload.

## Sweeps after release 1.0.0

The new faults (read errors, restores, accepted losses, two faults in the availability phase) made failures common again: 4 of 25,000
seeds at 361dabb1. A seed now takes about 45 ms of one core of an 8-core virtual machine. Some rows ran on commits before their rebase.

| State | First seed | Seeds | Failed |
| --- | --- | --- | --- |
| a02b78f9 | 7,000,000 | 200,400 | 11 |
| 51282d73, with the check of planned epochs | 8,000,000 | 200,400 | 5 |
| 37d12814, with the changes of 17f411f5 | 9,000,000 | 200,400 | 7 |
| cbb543e8 | 10,000,000; 11,000,000 | 367,400 | 4 |
| 44e1a05a, with two more fixes | 12,000,000 | 200,400 | 2 |
| 579c0775 | 13,000,000 | 200,400 | 1 |
| 8a47147e, with the change of 91b19fae | 14,000,000 | 200,400 | 1 |
| cdcef6d5 | 20,000,000 | 200,000 | 2 |
| f9f08210 | 21,000,000 | 200,000 | 4 |
| 5e358e23, with the changes of e40845bf | 22,000,000 | Stopped after more than 140,000 | 1 |
| **98845d16, with the change of b1daf178** | 23,000,000 | **200,000** | **0** |
| e9cd3fe6 | 24,000,000 | 200,000 | 1, an error of the simulator |
| d076340b | 25,000,000 | 200,000 | 0 |

| Seed | Cause | Test |
| --- | --- | --- |
| 6012100 | A route was empty because the head's address was unverified after a cold start. Its verification changed no chain, so route polls stayed unanswered. | `notifiesRouteListenersWhenOnlyAMembersAddressChanges` |
| 6013768 | An interrupted start left an empty stream file. A read error hid its size at the next start, so it counted as a newer file, and every log had a damaged suffix for good. The first guess, failed syncs, was wrong. | `reportsNoDamageAfterReadErrorOnStreamFileOfInterruptedStart` |
| 6022011, 11170743 | Each change of a flapping suspicion recruited or dropped a full or draining learner. The first fix covered only full chains. | `keepsLearnerWithFullDiskWhileSuspicionFlaps`, `keepsDrainingLearnerInShortChainWhileSuspicionFlaps` |
| 7153630 | The resume position of an adoption was the reference's synced end. A follower also received its unsynced entry, and so counted as diverged. `accept-data-loss` had the same defect. | `ResumePositionScenarioTest` |
| The same trace | An incomplete head handed over to a stopping member, which handed back: about 3,000 epochs in 5 s. No check saw it, because each configuration had a new epoch. `PlannedEpochCheck` now does. | `keepsIncompleteHeadWhileTheOnlyCompleteMemberMustLeave` |
| 7179202, 10042253 | Status advised giving up a range that was only unreadable, and the node then deleted the intact file. Status now names the node, and the file stays. | `namesNodeWithReadErrorsAndKeepsItsFilesAfterAnAcceptedLoss` |
| 7017548 | A node with a catalog but no cluster id blocked an adoption. | `adoptsNodeThatHasCatalogButNoClusterId` |
| 7035739 | An intermittent member cleared the evidence against an unreachable head. | `ReachabilityScenarioTest` |
| 8149646 | A copy waited 150 s under a limit that had been lifted, because the debt was kept as time. | `resumesCopyAsSoonAsItsLimitIsRaised` |
| 11112040 | The only request id of a trimmed entry was on a holder that had not seen its commit, and nothing made that holder a learner. | `recoversTrimmedRequestIdFromHolderThatHasNotSeenItsCommit` |
| 13024925 | Any two holders made a member slow, but only members' reports kept a learner out, so three nodes replaced each other in turn. | `keepsSlowTailWhileHoldersOutsideTheChainReportTheStandbyAsSlow` |
| 14125945 | A member skipped entries and then trimmed them. It bounded their timestamps by its last, older batch, so a lookup by time got the start offset instead of `OFFSET_TRIMMED`. | `knowsNoTimestampBoundAfterTrimOfSkippedEntries` |
| 20180239 | After a hint file was lost, the rebuild skipped a gap, so the member stayed `SYNCING`. | `rebuildsLostHintsOfLogWithGap` |
| 21109654, 21154826 | A read connection's only round-trip sample was a connect time that included an outage (456 and 932 ms). A subscription on a live connection waited 40 times as long before it moved. That factor now applies to the least round trip to any node. The first guess, the pacing of reconnections, was wrong. | `leavesAMemberThatSendsOnlyHeartbeatsAfterAnOutageDelayedItsConnection` |
| 21118847 | Three nodes had stopped within 5 s, so poll timeouts decided nothing, and an epoch stayed inactive behind a head that got no replies. That exemption no longer covers an inactive epoch of a busy log. | `removesHeadThatCannotActivateAnEpochDuringCorrelatedPollTimeouts` |
| 22141465 | All controller disks were lost, and the only running node had a corrupt catalog. The operator adopted it alone, and the other node was rejected when it started, as documented. Nothing can name that node, but the preview now says that its list may be incomplete. The operator waits only then. | `previewsThatNodesMayBeMissingOnlyIfNoNodeHasCatalog` |

For 7153630, a replica could also report a fence only after its last sync, but a stalled disk would then block recoveries. Reports carry the unsynced end instead.

These failures were errors of the simulator. No safety invariant changed.

| Seed | Error | Now |
| --- | --- | --- |
| 7050422 | The simulated catalog file was replaced without a directory sync, unlike the real one. | The replacement is atomic and durable. |
| 7179202 | The operator gave up ranges while status should have named read errors. | It waits if status names them and the node lacks a range that no fault destroyed. |
| 8059028 | The new check of planned epochs counted the effects of many drains. | It skips a second with more than two drains. |
| 9011077 | The operator ignored `--trust-nodes` in a refusal. | It repeats the adoption with those nodes. |
| 12104073 | A retention of 2 s trimmed a final append before its retry, so it was rightly `UNKNOWN`. | A further append must be acknowledged within the same deadline. |
| 12178165 | A `DIVERGED` node counted as a spare. | It does not count. |
| 21133145 | Status named read errors, but the operator ignored that because the node had regained the range 12 ms earlier. Its report was still in transit, so the command gave up the range. | It applies the same condition to the leader's last report, from which status and the command are computed. |
| 24095934 | A halted leader listed a renamed copy of a directory, and the operator's lookup of that machine threw an exception. | It declares the copy lost, like a destroyed node. |

Seed 20095592 changed one safety check. A node with a full disk discarded a partial copy while two members held it, and could free the file only 1.7 s
later. By then the faults had destroyed both members. No node can close that window, because the same faults one step after a prompt deletion
lose the entry too. `LastCopyIsKept` now judges an ordered deletion when the node executes it. The released records no longer count as
copies for other nodes, which they did before.

## Review of the changed tests

A model that wrote none of these changes read each one for lost strictness, and every other change to an existing test since a02b78f9.

| Change | Verdict |
| --- | --- |
| The operator uses `--trust-nodes` | Looser, because adoptions could name any number of originals. `SimulationTest` now allows 4 in 4,000 seeds; two sweeps had 13 in 400,000. |
| The operator waits for read errors | Accepted. P1 still fails if status omits them and an intact range is given up. |
| The further final append, `DIVERGED` spares, the durable catalog, the skip of `PlannedEpochCheck` | Accepted. Each follows the product's documented behavior, and no deadline changed. |
| Released records in `LastCopyIsKept` | Accepted. The invariant itself still catches `delete-without-confirmation`, `count-gap-as-copy` and `delete-file-of-lost-range`, each in 10 of 10 seeds of a scenario. |
| P4 shares P2's rule for `REQUEST_EXPIRED` | Accepted. The rule is wider than the documentation: after any lost range, it allows every unused id below the client's current highest. |
| `RestoreTest` lets the empty node join first | Accepted. The assertions are the same, and two new tests cover the former order. |
| The others | As strict or stricter |

## Mutations after release 1.0.0

All 47 patches were caught at 13ae4f68. The first 46 were also caught at 37d12814 with the changes of 17f411f5. Eight needed a scenario, because 4,000 seeds miss them: `choose-reference-by-length`, `count-gap-as-copy`,
`delete-without-confirmation`, `give-gap-last-held-timestamp`, `ignore-predecessor`, `keep-age-limit-after-restore`, `serve-regained-lost-entry` and `skip-lease-wait-after-recovery`.
Six were caught by seeds alone. Five of them fail within 500 seeds. `accept-misdirected-batch` first failed at seed 3,255, so it got a scenario.

At 2dd862d5, 47 of the 48 patches were caught: 31 within 150 seeds, 15 more by a scenario, and `skip-directory-sync` by no scenario and first at seed 750, so it got one.
`give-gap-last-held-timestamp` passed its scenario, because a skip now raises the log's last timestamp, so the patch no longer did what its name says. The scenario now checks the timestamp of the gap, and fails.
`forget-timestamp-of-skip` removes the other step alone, and fails `TrimScenarioTest`.

The scenario tests take about 140 s in one JVM. Eight Surefire forks took as long on eight cores, probably because each compiles the same code.

## A halt that a delayed command caused

Seed 13031200 at 2dd862d5 failed the availability check. After a power loss, the model delayed a command with `mayFollowRollback` until after that check had cut off a node.
The command then halted the controllers, which waited for that node, as documented for a restart of most controllers.
The check therefore starts only after such a command. Dropping the commands of ended processes instead was tried, and seed 16102984 then failed on one of a running leader, 2.8 s late.
The server has no such delay, because Ratis appends a command on the submitting thread. Ignoring the flag once its leadership has started
was tried and undone too: it removed a random draw, after which 3 repetitions of `SlowLinkScenarioTest` failed; see [slow-uplink](bugs/slow-uplink.md).

## Details behind docs/simulator.md (1.2.0)

### What runs

| Production code | Simulated |
| --- | --- |
| `NodeCore`: replication, reads, copies, failure detection | Connections, with messages as objects |
| `SharedFileStore` with its recovery, at sizes of a few KiB | The directory, in memory, and the disk threads |
| `ControllerCore` | The consensus log: elections, stale leaders, late commands, snapshots |
| `LogUploader` and `ArchiveReader`, in every eighth seed. Each trimmed entry must be intact in the store, and no node may refuse it or its retry. | An object store that fails and damages data; archivers that are killed, paused and doubled |
| `GatewayCore`, in about every seventh seed. Its answers pass the same invariants as a node's. | One to three gateways that crash, pause, stop and are cut off |
| `ClientCore` | Applications, and a client that sends arbitrary requests to any node |

Raft, Netty, the codecs, TLS, real files and thread interleavings are not covered, nor are queue limits
of megabytes. Their own modules and the runs on real processes test those.

Liveness connections and the `Stopping` notice are not simulated either. The former only report a closed peer connection,
which the simulator injects at any time, also between live nodes. The latter only makes a client open a connection early.

#### One run

1. The seed chooses 2 to 6 nodes, 3 or 5 controllers, 1 to 3 logs on chains of 2 to 4, the latencies,
   each process's clock rate and storage sizes, and a subset of the kinds in `FaultKind`. About a quarter of the clusters have three [sites](../docs/sites.md).
2. Faults overlap for 1 to 8 s under load. Some follow a new epoch within milliseconds. `DamageBudget`
   keeps the loss of synced data within the fault model.
3. Faults end. Every chain must become fully replicated, every client must finish, and every member's replica
   must equal the reference log. The operator runs only a command that status or a refusal names.
4. In some runs, the controllers restart on an old or empty log under load, and the operator adopts the nodes' state.
   In others, nothing tells them that their log is old, or only a minority that is down knows it. After a restart with dead nodes,
   every log without a dead member or standby must acknowledge within 20 s, and the others after one `log resume` (`ControllerRestartCheck`).
5. In some runs, one member gets a `PermanentFault` and another node an `IntermittentFault`, or a whole site gets a `SiteFault`. Every log must acknowledge again
   within 20 s, and no chain that could be repaired may hold uncommitted entries for 2 s without a commit or a new epoch.
6. In some other runs, the topic gets a chain length of 1 to 4 during further faults, in place or by being deleted and created
   again. No disk loses synced data while a chain may have one member.

Every seventh seed starts at cluster version 3 and finalizes the upgrade at a random time. Nothing of version 4 may be sent or stored before that.

Throughout, no log may cycle through the same configurations or planned epochs.

#### Costs

Under a `CostModel`, a node's core thread, client loop and handshake thread share its cores, and pay for each handshake, socket call,
task and entry. Clients, controllers and disk threads cost nothing. Each direction of a machine's link can have a bandwidth,
which its connections share. A tenth of the seeds have costs.

`Fleet` drives hundreds of devices in an open loop, and reports the goodput, backlog, resends, connections and epochs of each period.
`SaturationScenarioTest` uses it for overload and reconnect storms. The model shows feedback loops; it predicts no real rate.

## Details behind docs/guarantees.md (1.2.0)

### P1: an acknowledged append keeps its offset

`AcknowledgedEntryPersists` compares each acknowledgement with the entry at its offset, and each
later commit of any replica with the acknowledged entries. At the end of a run, every member's whole
replica is read from its store and compared byte for byte. `LastCopyIsKept` scans the disks whenever a node deletes or
shortens a file, and requires another intact copy of every committed entry in it that was not trimmed.

### P2: a request occupies at most one offset

`RequestOccupiesOneOffset` checks each entry as it commits, and that both refusals are true.

### P3: one entry at each offset

`ReadersAgreeOnEntries` checks every batch that a node sends to a client and every replica's commit.
`OffsetIsAssignedOnce` compares each commit with lost entries and deleted topics. A simulated application checks each entry that the client library delivers.

### P4: reads are current and committed

`ReadsAreCurrentAndCommitted` requires each answer to be true at some instant between the request and
the response. Queries go to all nodes, removed and copying ones included.

### P5: no false acknowledgement

`CommitRequiresQuorum` requires, when an entry first commits, that every member of a long enough chain
has synced it and that chain's marker, and that it was not sent more than 3 s after the controllers'
last commit. No refused append may be in the final log.

### P6: one head

`SingleHead` checks this after every step of every node, against paused nodes too, with clocks that
differ by up to 2%.

### P7: a client's order is kept

`ClientOrderIsKept` checks each entry as it commits against the order in which the application
submitted it to the client library, with and without append timeouts. `SubmissionOrderTest` covers several threads.

### P8: an old or empty disk catches up first

`ReturningNodeCatchesUp` checks who answers, that an acting head lacks no committed entry, and that no
epoch is published in two versions. The simulator models consensus and does not run Raft, so the
controllers' part is tested on real Raft replicas, in `StartupFilterTest` and `LostDiskTest`.

## An upgrade beside a destroyed node

Seed 81003027 left a chain in one site. Sites need a finalized cluster, and the controllers refused the finalization until a destroyed node was declared lost.
The simulated operator ignored that refusal, so such runs never reached cluster version 4. It now follows the advice once the faults have ended. No check or timeout changed.
