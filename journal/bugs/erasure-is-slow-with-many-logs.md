# Erasure and compaction were slow on a node with many logs

- **Id:** storage-5 of 1.2.0. **Found by:** a model tester.
- **Symptom:** With 2,048 logs, a deleted topic stayed in the files beyond the stated time, and compaction fell behind retention.
- **Cause:** `Compactor` waited for one write for each log in a step of 2 MiB.
- **Fix:** It queues all logs of a step at once, and `CopyWriter` joins them into writes of 768 KiB.
- **Test:** `ErasureTest.rewritesTheBatchesOfManyLogsInFewWrites` failed before. **Cost:** None.
