# t9-2: a former coordinator moves a group's committed offset back

- **Found by:** A model tester, on real processes.
- **Symptom:** A paused coordinator resumed and changed the offset from 30, which its successor had acknowledged, to 20.
- **Cause:** Compaction copies a register to the next request id. A writer used one producer id for all its writes, so its next write of an unchanged value, here the proof of its role, succeeded as a retry of that copy. A native store's repeated save was acknowledged in the same way without being stored. Found by reading: the reset that followed the proof was unconditional, so a pause between the two had the same effect.
- **Fix:** Each register write has its own producer id. The coordinator proves its role between each read of the checkpoint and the compare-and-set that replaces it (`CheckpointStore.replaceRecord`).
- **Test:** `CheckpointConflictTest.refusesAStaleWriteThatEqualsACompactionCopy` and `fencesARepeatedSaveAfterACompactionAndAReset`, seen to fail without the fix. `keepsAValueThatWasStoredAfterTheLastSuccessfulGuard`, seen to fail when the guard runs only once.
- **Rerun:** `former_coordinator_rewinds_offset.py` passes.
- **Cost:** One random number for each write, and one more snapshot write for each conflict during a reset. Not measured.
