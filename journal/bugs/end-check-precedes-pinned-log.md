# A position of a deleted log could be saved for its successor

- **Found by:** A model developer, as one failure of a unit test on loaded cores. The cause was read, not traced.
- **Symptom:** The first save of a store succeeded, although the topic had been created again since the client read that position.
- **Cause:** The save started its query of the log's end before it pinned the client's log id. That query can refresh the id first.
- **Fix:** `CheckpointWriter` pins the id before that query.
- **Test:** `CheckpointStoreTest.refusesToSaveAPositionForADeletedLog`, which fails without the fix only if its thread is delayed between the two calls.
- **Cost:** None.
