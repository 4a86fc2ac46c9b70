# A periodic trim outdated the preview of a loss

- **Found by:** CI, in `ArchiveScenarioTest.continuesAfterTheLossOfAnArchivedEnd`.
- **Symptom:** `accept-data-loss` was refused for its revision, because a trim of that log had run since the preview.
- **Cause:** Every change of the log counted as a conflict.
- **Fix:** A trim is none for this request. It makes no loss larger, and the request checks its offsets itself.
- **Rejected:** Committing no trim that changes nothing. Three tests rely on the revision check of such trims.
- **Test:** That scenario's tenth seed failed before the fix.
- **Cost:** None.
