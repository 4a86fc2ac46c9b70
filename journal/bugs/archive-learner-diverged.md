# archive-learner-diverged: a learner counted as diverged during a recovery from the archive

- **Found by:** seed 7 of `ArchivedEndScenarioTest.resumesWithoutAnyReplicaAndKeepsTheIdsOfTrimmedEntries`, after a change of timing.
- **Symptom:** An empty learner was `DIVERGED` and left the chain's learners, although it had only followed the reference.
- **Cause:** `accept-data-loss` records the survivor's last epoch with the archive's end offset, and the archive can have later epochs. A learner that had synced their markers, but not yet
  that of the loss, ranked above the recorded position.
- **First fix:** While the reference extended its log, that loss discarded no replica that ended at or below the archive's end. A later learner between those markers was still `DIVERGED`.
- **Fix:** The loss and its copy in the nodes' catalogs record `resumesAtArchiveEnd`, so the exception lasts. `ArchivedLossTest` failed without it; no simulated seed is known to reach the later case.
- **Rejected:** Recording the archive's last epoch. The controllers cannot read the store, so every archiver's report would have to carry it.
