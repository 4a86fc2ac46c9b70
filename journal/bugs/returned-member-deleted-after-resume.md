# known-15: the only copy of acknowledged entries was deleted as surplus

- **Found by:** a model tester, on real processes.
- **Symptom:** A log resumed after a rollback. The member with the later entries returned, lost the adoption to an empty epoch, and deleted its replica after 60 s.
- **Cause:** A node compares histories only up to its stored commit offset, which lags. Nothing recorded that its epoch belonged to a lost history.
- **Fix:** The log no longer resumes by itself; see [rollback-of-all-running-nodes](rollback-of-all-running-nodes.md). `log resume` records the epochs that the operator declares never to have run (`LogEditor.disownLaterEpochs`). A replica with the marker of one is `DIVERGED` at once. An adoption still prefers it if no other replica has a later marker.
- **Rejected:** Marking every witness that contradicts the table. That includes stale former members, and misses a standby that joined without a new catalog.
- **Test:** `PartialResumptionTest.keepsReplicaThatDisprovesTheOperatorsStatementAsDiverged`.
- **Cost:** One record in the catalog for each log and each `log resume` with a node down. It has the format of release 1.2.0.
