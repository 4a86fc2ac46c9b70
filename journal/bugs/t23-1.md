# t23-1: kafkajs cannot reset an offset

- **Found by:** A model tester, on real processes.
- **Symptom:** `admin.resetOffsets` succeeded and changed nothing. A group whose offset was trimmed crashed at every start (t23-2).
- **Cause:** kafkajs resets by committing -2 or -1, which Kafka stores. The coordinator refused them.
- **Fix:** -2 stores the log's start. -1 stores its end with a marker, and is fetched as no offset. Returning the end would make a consumer skip records after a tool had copied an absent offset.
- **Test:** `KafkaOffsetResetIT.resetsAnOffsetWithTheNegativeCommitsOfKafkaJs`. Seen to fail without the fix.
- **Rerun:** Both scripts pass.
- **Cost:** The commit metadata `chainlog:no-offset` is reserved. After -2, a consumer starts at the beginning whatever its reset policy is.
