# rebuild-empty-epoch

- Found by: a test run by a model developer.
- Symptom: A rebuild returned unacknowledged entries that a last epoch without entries had truncated. The manual stated this, and a seeded test reached it.
- Cause: The file with that marker was deleted.
- Fix: The marker is repeated after each checkpoint until a batch follows.
- Test: CheckpointRebuildTest.
- Script: There is none.
- Cost: Two records for each such log and checkpoint.
