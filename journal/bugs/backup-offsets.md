# backup-offsets (open): a restore of a whole cluster can assign offsets again

- **Found by:** a model tester, on real processes.
- **Symptom:** After `adopt-node-state --from-backup`, (a) a topic that was created after the backup starts at 0 when it is created again, (b) a name that the
  backup has as deleted starts at the same offset as in the lost history, and (c) a second restore of one backup resumes at the same offset as the first.
- **Cause:** The skip is computed from the backup alone, and only for its live topics.
- **Untried fix:** A cluster-wide least offset, which such an adoption raises and every new topic starts above, ends (a) and (b). For (c) the value must differ
  between two restores, so it needs the cluster time or the operator. The time since 2026 at 1,000 offsets a millisecond stays below 2^53 for 280 years, but is
  15,000 gap batches a year, and the first history's own gaps can pass it. A restore from the archive needs the same value.
- **Test:** `RestoreTest.startsTopicThatABackupLacksAboveItsUnknownOffsets` is expected to fail, for (a).
