# kafka-3: received Produce requests are discarded at a disconnection

- **Found by:** A model tester, on real processes.
- **Symptom:** Received requests with `acks=0` were discarded at a disconnection.
- **Cause:** The decoder dropped its buffer.
- **Fix:** The connection keeps its input until those requests have started.
- **Test:** `KafkaProtocolIT.storesUnacknowledgedBatchesAfterTheProducerDisconnects`. Seen to fail without the fix.
- **Rerun:** The script passed only with `--kafka-allow-non-idempotent`. Without it the records were [refused silently](../kafka-producer-safety.md#acks0), which `KafkaUnacknowledgedIT` now covers.
- **Cost:** None known.
