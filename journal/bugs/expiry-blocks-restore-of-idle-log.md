# After an expiry, one idle log made `restore --until` refuse

- **Found by:** a model tester (tools-6 of 1.2.0).
- **Symptom:** The restore failed for a time after that of the expiry.
- **Cause:** The log had no entry left from before that time, and a restored log needs a last entry.
- **Fix:** The expiry keeps the object with the last entry before its time. Restoring such a log without an entry was rejected: its next history would have no object to continue.
- **Test:** `ArchiveRestoreTest.keepsTheLastEntryBeforeTheTimeOfAnExpiry`.
- **Cost:** An idle log keeps one more old object, until its next entry is as old. Expiries of 1.2.0 are not undone.
