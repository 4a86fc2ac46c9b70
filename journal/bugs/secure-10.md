# secure-10

- Found by: a model tester.
- Symptom: A brief shortage of descriptors ended checkpoint compaction for good.
- Cause: Its thread caught only `ChainlogException`.
- Fix: It retries after any runtime exception. An exception that ends any thread, or a task of `PeriodicTasks`, ends the server.
- Test: CheckpointCompactorTest.
- Script: It passes.
- Cost: None.
