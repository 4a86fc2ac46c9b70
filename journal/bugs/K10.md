# K10

- Found by: a model developer, and reproduced by a model tester.
- Symptom: A retry of a trimmed entry is appended again after `node rebuild`, or after a lost range without ids.
- Cause: The rebuild ignores `ids` files, whose index ids only the lost checkpoint maps to logs.
- Fix: **Open**, not attempted for lack of time. Storing the log id in each run would fix the rebuild. If no copy of an entry or its id is left, a retry and a new request meet the same disks, so no fix exists.
- Test: CheckpointRebuildTest.keepsIdsOfTrimmedEntries, an expected failure.
- Script: Not run.
