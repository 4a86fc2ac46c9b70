# t15-4: `checkpoint list` showed `OK` for a reader that is refused after an upgrade

- **Found by:** A model tester, on real processes.
- **Symptom:** c7801336 had trimmed the log up to the checkpoint. The reader failed with `OFFSET_TRIMMED`.
- **Cause:** The listing ignored that refusal, and a position at the start is not `OVERTAKEN`.
- **Fix:** Its state is `UNVERIFIABLE`.
- **Test:** `CheckpointStoreTest.listsPositionAtTrimmedStartAsUnverifiableWithoutItsFingerprint`, seen to fail without the fix.
- **Rerun:** The script passes.
- **Cost:** None known.
