# K8: consumers skip records after offsets are used again (one case open)

Offsets are no longer used again; see [offset-reservations](../offset-reservations.md). The arguments below took the reuse for granted.

- **Test:** `OffsetReuseScenarioTest`, `OffsetGapIT`, `BillingReaderTest.billsEveryEventOfARecreatedTopic`, and the two former expected failures of `KafkaIT`.
- **Still open:** A survivor that missed later epochs keeps its entries above the commit offset that it knows. Take two runs. In one, such an entry was
  acknowledged and the later chain kept it. In the other it never committed, and the later chain acknowledged another entry there. If every disk of that
  chain is lost, the survivor's disk is equal in both. P1 requires the entry in the first run, and P3 forbids it in the second. The log keeps it, because
  giving it up destroys what may be the last copy of an acknowledged entry, and the preview names the offsets. The controllers could narrow this by
  recording the offset of each epoch's marker, but not close it: a chain can commit before its first report.
  `OffsetReuseScenarioTest.keepsNoUnconfirmedEntryAtAnOffsetThatTheLostChainHasAssigned` is the second run, as an expected failure.

## Up to release 1.1.0

- **Found by:** Already recorded in the manual. A model tester added leads-13 and leads-18.
- **Symptom:** Consumers skip records after offsets are used again.
- **Cause:** Their position has no leader epoch, and a commit was not compared with the log.
- **Fix:** A checkpoint stores the epoch of the entry before it, and OffsetFetch returns that, so a consumer validates a loaded offset. A commit is refused if the entry before it has a later epoch than the consumer names, which also covers a deleted topic whose epochs overlap the new one's (leads-13). Listed offsets are verified (leads-18).
- **Further fix:** A checkpoint of a native subscription or an earlier release gets the epoch of its previous entry when it is fetched. Records that another node serves, as for a leader that is still copying, carry the request's epoch; if they are of a later one, the consumer must refresh its metadata first.
- **No member has a Kafka listener (fixed):** The relaying node has no epoch history, so it finds the end of an epoch by a binary search over a member's entries (`EpochEndSearch`). A new request type would not have worked with members of 1.0.0, which never have a listener. `KafkaRelayIT.movesBackAConsumerAfterOffsetsAreUsedAgain` failed without the fix, and librdkafka moved back on real processes. Each validation costs one read for each bit of the log's length, and waits if one of those entries is unreadable.
- **Overflow (fixed):** A cluster that was stopped for 12 to 25 days in total had no leader epochs. Wrapping cannot work: librdkafka's `rd_kafka_toppar_leader_update` ignores a lower epoch, even with a new topic id. Each of the last 2^26 leader epochs now stands for 2,048 chain epochs. Java's client and librdkafka accept a new leader with an equal epoch. Cold starts and adoptions already skip more, and above epoch 2^29 an accepted loss does too. The unnoticed loss of [K3](K3.md) skips none. `LeaderEpochsTest` and `EpochGapTest` failed without the fix. With real processes whose clocks were advanced by 30 days, a running librdkafka consumer moved back after a loss. A log that an earlier build left within those 2^26 values gets a lower epoch, so its running clients need a restart.
- **Tried and undone:** The coordinator refused the commit of a member that does not validate, if the entry before its checkpoint was replaced and it had not moved below that. On real processes, the skips of Java 2.2.2 and 2.7.2, kafka-python and kafkajs then left a `HISTORY_CHANGED` checkpoint. A model tester showed that it also stopped correct groups (t35-1): a member that resets to the start and reads every record between two commits sends the same commit, and its fetches name no group. `KafkaIT.refusesTheCommitOfAMemberThatHasSkippedReusedOffsets` is expected to fail.
- **Still open:** The cases in `docs/kafka.md`.
  - *A position or commit without an epoch.* A Fetch names only an offset and the current leader epoch. `seek(partition, 2)` sends nothing, so a consumer that called it before a loss sends the same bytes as one that called it afterwards. Java's `OffsetFetcherUtils` also drops the epoch of a reset ("This will ensure we skip validation"). Refusing every such Fetch of a reused offset would last as long as the log, and `OFFSET_OUT_OF_RANGE` makes a default consumer skip to the end.
  - *Clients that do not validate.* kafka-python 2.3.0 skips records after a loss and after a re-creation. Leader epochs in its Metadata cannot help: its consumer has no code that sends OffsetForLeaderEpoch.
  - *A replica that never had the consumer's epoch.* Whether the lost history kept or replaced that replica's last entries was recorded only on the lost disks. Both cases leave the same files and the same request.
  - *More than 2^37 chain epochs*, which takes 4.3 years without a controller leader, or a clock that jumps as far. Clients need rising values of 31 bits, so every mapping ends somewhere.
- **Test:** `KafkaIT.movesBackAConsumerThatHasOnlyLoadedItsOffset`, `acceptsOnlyCommitsOfTheNewHistoryAfterADataLoss`, `listsNoOffsetOfAnAbandonedHistory`, `refusesACommitWithAnEpochThatTheLogNeverHad`, `returnsALeaderEpochForTheOffsetOfANativeSubscription` and `KafkaProtocolIT.givesALeaderEpochToRecordsThatAnotherNodeHasServed`. Seen to fail without the fix. `KafkaIT.movesBackAConsumerWhosePositionHasNoLeaderEpoch` is expected to fail.
- **Rerun:** The scripts of leads-13 and leads-18 pass.
- **Cost:** One more read for each commit that has an epoch and each fetched offset that has none, and a header in each checkpoint that is saved by offset.

## A second look at the proof

It holds for today's protocol only, so this case is open, not unfixable. Nothing below is built.

- **Extent:** A chain keeps all that its head has, so only a survivor that was ahead of a later head can have replaced entries: a former head, or a member that a recovery did not hear.
- **A fix exists:** A new head reports the offset of its marker, and admits nothing until the controllers have committed it. `accept-data-loss` then keeps the survivor's entries below that offset, and truncates the others, which never committed.
  Every change of head would wait for one more Raft commit and poll, which can overlap the lease wait only after a silent failure. The table needs these offsets for as long as a former member holds a replica, and an adoption would still lack them.
- **Rejected:** Appending the doubtful entries again after the gap. No offset then has two entries, but an acknowledged request has two offsets.
