# guards-7

- Found by: a model tester.
- Symptom: One reader's invalid checkpoint failed all listings and the lag metric. Oversized headers (guards-8) failed every compaction.
- Cause: One decoding error failed the whole scan, and compaction encoded the headers again.
- Fix: A listing omits and logs the value, and compaction copies the stored bytes.
- Test: CheckpointStoreTest.listsOtherReadersBesideAnInvalidValue and copiesValueWhoseHeadersCannotBeEncodedAgain.
- Script: It passes.
- Cost: None.
