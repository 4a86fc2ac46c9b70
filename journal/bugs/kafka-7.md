# kafka-7: librdkafka reports other entries' offsets for a trimmed batch

- **Found by:** A model tester, on real processes.
- **Symptom:** librdkafka reported other entries' offsets for a trimmed batch.
- **Cause:** It adds each record's index to -1.
- **Fix:** Clients other than Java's get a base offset far below 0.
- **Test:** `KafkaProtocolIT.givesNoRecordOfATrimmedBatchAValidOffset`. Seen to fail without the fix.
- **Rerun:** The scripts that showed it pass on the fixed build.
- **Cost:** None known.
