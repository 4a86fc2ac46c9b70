# t6-3: A crash of the restored controller in its first term blocked the election

- **Found by:** a model tester.
- **Symptom:** All three controllers ran, and none led until a second restore.
- **Cause:** The restore counted only while the log ended in the restored term. The first entry of a new term ended that before
  any peer had the log.
- **Fix:** It counts until the log has a command of a later term. A leader appends one only after a commit.
- **Test:** `LostDiskTest.keepsRestoreValidUntilCommandOfLaterTerm` failed without the fix.
- **Rerun:** Its script passed in one run of 8 restores.
- **Cost:** If the others lose their disks again before the restored controller has such a command, its log is adopted without a
  second restore.
