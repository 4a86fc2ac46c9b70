# t23-6: an offset after a trim has no epoch

- **Found by:** A model tester, on real processes.
- **Symptom:** A Java member read no healthy log while an idle, trimmed one was down.
- **Cause:** A checkpoint took its epoch from the previous entry, and had none if that was trimmed. The fix of [kafka-6](consumer-start-with-unreadable-log.md) needs one.
- **Fix:** It then stores the log's epoch, as an upper bound.
- **Test:** `KafkaOffsetResetIT.storesAnEpochWithAnOffsetWhosePreviousRecordIsTrimmed`. Seen to fail without the fix.
- **Rerun:** The script passes.
- **Cost:** One more query for such a save.
