# After a cold start, a cluster took the archived entries of its copy

- **Found by:** A model tester (tops-1), on real processes. The search of [later histories](undeclared-restore.md) had caused it, and was never released.
- **Symptom:** A copy ran beside production with an archiver. Both lost power, and the copy returned first. Production's idle log then served the copy's entries.
- **Cause:** Every history that began after the stop counted as the cluster's own, and the copy's cold start begins one.
- **Fix:** That search is reverted. A cold start reads only the history that the table names.
- **Built and removed:** Excluding a history with the gap of an adoption, or with a foreign ancestor from before the stop. The tester's script then passed. But a copy that starts during the stop without `--from-backup` leaves the archive of a rollback,
  and replacing acknowledged entries on intact disks without a command is worse than `backup-offsets`.
- **Test:** The tester's script. `ArchiveAdoptionScenarioTest.noticesSnapshotsOfAStoppedClusterAtAColdStart` has the same disks and archive, and as an expected failure it shows that the later history is not taken.
- **Cost:** An undeclared return to snapshots of a stopped cluster is not noticed, as in 1.2.0.
