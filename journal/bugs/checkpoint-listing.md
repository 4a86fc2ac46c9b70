# checkpoint-listing: listings showed checkpoints that cannot be used (also lost-checkpoint-listing)

- **Found by:** A model tester. A model developer reproduced it on real processes.
- **Symptom:** `checkpoint list` showed `OK` for a position directly after a lost range. For a checkpoint whose newest value was given up, it showed the former offset, and nothing after the next compaction. Kafka's offset listing, the previews of trims and the lag metric read the same values. A Kafka group whose membership was given up could never be loaded again, and no commit could replace a lost offset.
- **Cause:** The listing took any removed entry for a match, and skipped lost ranges of the `checkpoints` topic, the registry's included.
- **Fix:** A position after a lost entry is [`UNVERIFIABLE`](lost-range-checkpoint-state.md). All listings use `RegisterListing`. It compares each value of a log with a lost range to its register's highest request id, and loads each registered id that has no value. A lost checkpoint is `LOST`, `OFFSET_OUT_OF_RANGE` for Kafka, and clears `reader_lag_complete`. A Kafka commit replaces it, and a lost membership is an empty group.
- **Limits:** If the request ids were lost with the value (K10), no disk knows of that save, and loads and listings both give the former one.
- **Test:** `CheckpointStoreTest.listsPositionAfterLostEntryAsUnverifiable`, `listsNoFormerOffsetOfLostValue`, `listsLostValueUntilItsReset`, `listsCheckpointWhoseRegistrationIsLost`, `resetsLostValueThatAMemberHasRegained` and `CheckpointListingIT.reportsLostOffsetOfGroupWithLostMembershipUntilACommit`.
- **Rerun:** After a damaged value, `node rebuild` and `accept-data-loss`, `checkpoint list` shows `LOST` instead of the former offset.
- **Cost:** A listing also reads the registry, and needs that log. It sends one query for each register of a log with a lost range, until the next compaction. Not measured.

## A topic of one log

No readable entry has the name of such a register, and a registration in the same log would be lost with its neighbour. If that log has a lost range, trimmed or not, a listing now also reads its client index with
`ListRequestIds`, and loads each id without a value. It asks only for the offsets up to the last lost range, because later ones would force a checkpoint of the store for each listing.
The cost is one load for each register that was ever deleted. The tests are `CheckpointStoreTest.listsACheckpointThatLostEveryValueInATopicOfOneLog` and `CheckpointListingIT.listsLostCheckpointInATopicOfOneLogAlsoAfterATrim`.
