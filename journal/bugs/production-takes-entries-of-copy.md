# After a cold start, a cluster took the archived entries of its copy

- **Found by:** A model tester (tops-1), on real processes. The search of [later histories](undeclared-restore.md) had caused it, and was never released.
- **Symptom:** A copy ran beside production with an archiver. Both lost power, and the copy returned first. Production's idle log then served the copy's entries.
- **Cause:** Every history that began after the stop counted as the cluster's own, and the copy's cold start begins one.
- **Fix:** Such a history counts only if it has no gap that the table lacks, which excludes every copy from `--from-backup`. Its last ancestor from before the stop must also be the table's history or an ancestor of it (`ArchiveEnds.mayFollowStop`).
- **Test:** `ArchiveRootTest.continuesAfterAColdStartInNoRestartedCopyThatRanBeforeTheStop` and `continuesAfterAColdStartInNoCopyThatWasAdoptedDuringTheStop`.
- **Cost:** An undeclared return to snapshots misses the histories from an accepted loss on, as 1.2.0 does.
- **Limit:** A copy that starts without `--from-backup`, runs an archiver, and archives its first entries in a history that begins during the stop. The archive then equals that after a rollback.
