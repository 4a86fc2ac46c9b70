# archive-learner-diverged: a learner counted as diverged during a recovery from the archive

- **Found by:** seed 7 of `ArchivedEndScenarioTest.resumesWithoutAnyReplicaAndKeepsTheIdsOfTrimmedEntries`, after a change of timing.
- **Symptom:** An empty learner was `DIVERGED` and left the chain's learners, although it had only followed the reference.
- **Cause:** `accept-data-loss` records the survivor's last epoch with the archive's end offset, and the archive can have later epochs. A learner that had synced their markers, but not yet
  that of the loss, ranked above the recorded position.
- **Fix:** While the reference extends its log, that loss discards no replica that ends at or below the archive's end.
- **Open, not reproduced:** The record keeps the low epoch. A later learner that stops between those markers would still be `DIVERGED` until it is deleted. No entry is lost.
