# A second restore saw a conflict in a gap of the checkpoints

- **Found by:** a model tester (leads-9 of 1.2.0).
- **Symptom:** After an accepted loss of their end, a restore and a resumption, the next restore needed `--newest-history`.
- **Cause:** The former history's last object had only a gap, which counted as an entry.
- **Fix:** For `checkpoints`, which a restore resumes before the gap, `HistorySelector` compares the last entry.
- **Test:** `ArchiveRestoreTest.findsNoConflictInAGapAtTheEndOfTheCheckpoints`.
- **Cost:** None.
