# t16-2: kafka-python fails for good after the retry of a trimmed batch

- **Found by:** A model tester, on real processes.
- **Symptom:** 20 of 20 new records failed with `DUPLICATE_SEQUENCE_NUMBER`.
- **Cause:** The fix in kafka-trimmed-retry relied on the client's name, which it sends only on its bootstrap connection.
- **Fix:** Produce version 8 on a connection without ApiVersions counts as kafka-python too.
- **Test:** `KafkaProtocolIT.givesNoRecordOfATrimmedBatchAValidOffset`. Seen to fail without the fix.
- **Rerun:** The script passes.
- **Cost:** Another client with that behaviour gets `OUT_OF_ORDER_SEQUENCE_NUMBER` for such a retry.
