# reports-10

- Found by: a model tester.
- Symptom: A quiet node kept 3 KB for each deleted log.
- Cause: The batch cache referred to it.
- Fix: The next tick evicts its batches.
- Test: StoreTest.evictsCachedBatchesOfDeletedLog.
- Script: It passes, but the heap still grew by 61 MB for 31,744 logs. That was not traced; the gateway keeps routes for 5 to 10 minutes.
- Cost: None known. Speed was not measured.
