# leads-8, leads-15: --from-backup lost every checkpoint, and reused archived log ids

- **Found by:** a model tester, on real processes.
- **Symptom:** No reader or group could start after the adoption. A later topic got the log id of an archived topic that was newer than the backup, so the archive could not be restored whole.
- **Cause:** The adoption left a gap in `checkpoints` too, and skipped log ids only for lost nodes.
- **Fix:** As in a restore from the archive, `checkpoints` gets no gap, also when its archive extends it, and 16,384 log ids are skipped.
- **Test:** `BackupOffsetsTest.leavesNoGapInTheCheckpointsOfABackup` and `issuesNoLogIdOfATopicThatTheBackupLacks`.
- **Cost:** The offsets of `checkpoints` are assigned again. No client keeps one.
