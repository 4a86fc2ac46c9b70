# storage-4

- Found by: a model tester.
- Symptom: A backup of an earlier disk replaced the current store.
- Cause: Stores were ordered by checkpoint sequence.
- Fix: They are ordered by the epochs of their logs. If those do not decide, the start fails.
- Test: DirectoryIdentityTest.
- Script: It passes.
- Cost: That start replays the streams twice.
