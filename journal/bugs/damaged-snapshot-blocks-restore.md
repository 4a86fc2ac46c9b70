# One damaged snapshot object blocked every restore

- **Found by:** a model tester (known-11 of 1.2.0).
- **Symptom:** The advised earlier `--until` failed for every time.
- **Cause:** The search for a snapshot began at the last object, and ended at its failure.
- **Fix:** `SnapshotRestorePlanner` passes bad objects, and reports one only if the snapshot before it does not reach the restored trim offset.
- **Second fix:** A seed of the new scenario had two histories, whose comparison also needed the damaged object. `HistorySelector` now compares the entries before it.
- **Test:** `CompactedRestoreScenarioTest.restoresAnEarlierTimeDespiteADamagedLastSnapshotObject`. Its other case with a time no longer waits for repairs.
- **Cost:** None. A plain log still needs an intact entry after the time, to know that the damaged object has no earlier one.
