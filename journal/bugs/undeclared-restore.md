# known-2: a cluster that started from a backup assigned offsets again (one case open)

- **Found by:** a model tester, on real processes. It was listed as `backup-offsets`.
- **Symptom:** After a start on restored directories, or an adoption without `--from-backup`, 10 offsets were acknowledged twice.
- **Cause:** Restarted disks counted as current, and the adoption only advised the option.
- **Fix:** An adoption needs `--from-backup` or `--current-disks` if all replicas of any log have restarted. The controllers stay halted if all members of a log run on other files than the table records (`RollbackSigns`), until `log resume --all` or `adopt-node-state --from-backup`.
- **Test:** `BackupOffsetsTest`.
- **Cost:** One option in such an adoption, and one command after a whole cluster has moved by a file copy.
- **Open:** Block snapshots of every disk keep the files' identity, and equal a power loss. `BackupOffsetsTest.assignsNoOffsetAgainAfterAllDisksReturnToBlockSnapshots` is the expected failure.
