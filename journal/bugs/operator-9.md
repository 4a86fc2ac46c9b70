# operator-9: An adoption kept a stale commit offset

- **Found by:** a model tester.
- **Symptom:** A log with three intact replicas waited for `accept-data-loss`.
- **Cause:** The restored table's commit offset was from before an accepted loss.
- **Fix:** An adoption lowers it to the resume offset of each later loss in the catalog.
- **Test:** `RestoreTest.adoptsLossBelowCommitOffsetOfStaleTable` failed without the fix.
- **Rerun:** Its script passed in one run.
- **Cost:** None.
