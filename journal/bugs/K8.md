# K8: consumers skip records after offsets are used again (partly open)

- **Found by:** Already recorded in the manual. A model tester added leads-13 and leads-18.
- **Symptom:** Consumers skip records after offsets are used again.
- **Cause:** Their position has no leader epoch, and a commit was not compared with the log.
- **Fix:** A checkpoint stores the epoch of the entry before it, and OffsetFetch returns that, so a consumer validates a loaded offset. A commit is refused if the entry before it has a later epoch than the consumer names, which also covers a deleted topic whose epochs overlap the new one's (leads-13). Listed offsets are verified (leads-18).
- **Still open:** The cases in `docs/kafka.md`. A Fetch names only an offset and the current leader epoch, so without the epoch of its last record, a consumer of the old history sends the same bytes as one of the new. No fix was attempted for the last three cases, in which the node has no suitable epoch.
- **Test:** `KafkaIT.movesBackAConsumerThatHasOnlyLoadedItsOffset`, `acceptsOnlyCommitsOfTheNewHistoryAfterADataLoss`, `listsNoOffsetOfAnAbandonedHistory` and `refusesACommitWithAnEpochThatTheLogNeverHad`. Seen to fail without the fix. `movesBackAConsumerWhosePositionHasNoLeaderEpoch` is expected to fail.
- **Rerun:** The scripts of leads-13 and leads-18 pass.
- **Cost:** One more read for each commit that has an epoch, and a header in each checkpoint that is saved by offset.
