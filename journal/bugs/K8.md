# K8: consumers skip records after offsets are used again (partly open)

- **Found by:** Already recorded in the manual. A model tester added leads-13 and leads-18.
- **Symptom:** Consumers skip records after offsets are used again.
- **Cause:** Their position has no leader epoch, and a commit was not compared with the log.
- **Fix:** A checkpoint stores the epoch of the entry before it, and OffsetFetch returns that, so a consumer validates a loaded offset. A commit is refused if the entry before it has a later epoch than the consumer names, which also covers a deleted topic whose epochs overlap the new one's (leads-13). Listed offsets are verified (leads-18).
- **Further fix:** A checkpoint of a native subscription or an earlier release gets the epoch of its previous entry when it is fetched. Records that another node serves, as for a leader that is still copying, carry the request's epoch; if they are of a later one, the consumer must refresh its metadata first.
- **Still open:** The cases in `docs/kafka.md`.
  - *A position or commit without an epoch.* A Fetch names only an offset and the current leader epoch. `seek(partition, 2)` sends nothing, so a consumer that called it before a loss sends the same bytes as one that called it afterwards. Java's `OffsetFetcherUtils` also drops the epoch of a reset ("This will ensure we skip validation"). Refusing every such Fetch of a reused offset would last as long as the log, and `OFFSET_OUT_OF_RANGE` makes a default consumer skip to the end.
  - *Clients that do not validate.* kafka-python 2.3.0 skips records after a loss and after a re-creation. Leader epochs in its Metadata cannot help: its consumer has no code that sends OffsetForLeaderEpoch.
  - *A replica that never had the consumer's epoch.* Whether the lost history kept or replaced that replica's last entries was recorded only on the lost disks. Both cases leave the same files and the same request.
  - *No member has a Kafka listener, or the epoch exceeds 31 bits.* No fix was attempted. The first needs a query for another node's epoch history, which the client protocol lacks.
- **Test:** `KafkaIT.movesBackAConsumerThatHasOnlyLoadedItsOffset`, `acceptsOnlyCommitsOfTheNewHistoryAfterADataLoss`, `listsNoOffsetOfAnAbandonedHistory`, `refusesACommitWithAnEpochThatTheLogNeverHad`, `returnsALeaderEpochForTheOffsetOfANativeSubscription` and `KafkaProtocolIT.givesALeaderEpochToRecordsThatAnotherNodeHasServed`. Seen to fail without the fix. `KafkaIT.movesBackAConsumerWhosePositionHasNoLeaderEpoch` is expected to fail.
- **Rerun:** The scripts of leads-13 and leads-18 pass.
- **Cost:** One more read for each commit that has an epoch and each fetched offset that has none, and a header in each checkpoint that is saved by offset.
