# known-2: a cluster that started from a backup assigned offsets again (one case open)

- **Found by:** a model tester, on real processes. It was listed as `backup-offsets`.
- **Symptom:** After a start on restored directories, or an adoption without `--from-backup`, 10 offsets were acknowledged twice.
- **Cause:** Restarted disks counted as current, and the adoption only advised the option.
- **Fix:** An adoption needs `--from-backup` or `--current-disks` if all replicas of any log have restarted. The controllers stay halted if all members of a log run on other files than the table records (`RollbackSigns`), until `log resume --all` or `adopt-node-state --from-backup`.
- **Restores in place:** A model tester showed that `rsync -a` keeps the lock file, which was the only evidence. A file that was created after its modification time now changes the fingerprint too (`DirectoryLockTest`).
- **Archived logs:** After a cold start, each searches its archive, and continues after any later entries. The search ends after 10 s, because an outage of the store must not stop appends.
- **Later histories (reverted):** That search reads only the history that the table names. So it misses the usual case: stop the cluster, take snapshots, start it, which begins a new history, and later return to them.
  Commit 95f6e21f also read the histories that began after the stop. A cluster then [took the entries of its copy](production-takes-entries-of-copy.md). `noticesSnapshotsOfAStoppedClusterAtAColdStart` is an expected failure.
- **Not tried:** One archived log's later entries also prove the rollback of the logs without an archive. Those would have to wait for all searches after each power loss.
- **Rejected:** A wait or a gap after every cold start would close the open case, and was decided against: a power loss after which every node returns stays automatic.
- **Test:** `BackupOffsetsTest` and `ArchiveAdoptionScenarioTest.noticesSnapshotsOfAllDisksAtAColdStart`.
- **Cost:** One option in such an adoption, and one command after a whole cluster has moved by a file copy. After a power loss, an archived log resumes one search later, or 10 s later if the store is down.
- **Open:** Block snapshots of every disk keep the files' identity, and equal a power loss for a log without later archived entries. `BackupOffsetsTest.assignsNoOffsetAgainAfterAllDisksReturnToBlockSnapshots` is the expected failure.
