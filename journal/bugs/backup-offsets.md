# backup-offsets: a restore of a whole cluster assigned offsets again (one case open)

- **Found by:** a model tester, on real processes.
- **Symptom:** After `adopt-node-state --from-backup`, (a) a topic that was created after the backup started at 0 when it was created again, (b) a name that the
  backup has as deleted started at the same offset as in the lost history, and (c) a second restore of one backup resumed at the same offset as the first.
- **Cause:** The skip was computed from the backup alone, and only for its live topics.
- **Fix:** One offset for the whole cluster, which rises with the time; see [offset-reservations](../offset-reservations.md#a-restore-of-a-whole-cluster).
- **Test:** `BackupOffsetsTest`, `OffsetReuseScenarioTest.leavesAGapInEachAdoptionOfABackup` and `OffsetGapIT.continuesAboveTheFirstRestoreInASecondRestoreOfOneBackup`.
- **Cost:** 0.6 MB in each replica for each year since 2026, in a cluster that was restored.
- **Second fix:** The gaps of a restored history could outrun the time; see [second-restore-offsets](second-restore-offsets.md).
- **Open:** A restore without the option. Stop a cluster and copy its disks. In one run nothing else happens. In another it runs, acknowledges entries, and returns to the copy. Both start
  on equal disks at an equal time. The first must leave no gap and the second must leave one, so no fix exists. New files do not help, because a moved cluster has them too.
  The adoption's preview names the option if every node has restarted. `BackupOffsetsTest.assignsNoOffsetAgainAfterARestoreThatNobodyDeclares` is the expected failure.
- **Later:** [undeclared-restore](undeclared-restore.md) narrows the open case, and replaces that test.
