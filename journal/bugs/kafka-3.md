# kafka-3: received Produce requests are discarded at a disconnection

- **Found by:** A model tester, on real processes.
- **Symptom:** Received requests with `acks=0` were discarded at a disconnection.
- **Cause:** The decoder dropped its buffer.
- **Fix:** The connection keeps its input until those requests have started.
- **Test:** `KafkaProtocolIT.storesUnacknowledgedBatchesAfterTheProducerDisconnects`. Seen to fail without the fix.
- **Rerun:** The script passes, with `--kafka-allow-non-idempotent` added for its producer.
- **Cost:** None known.
