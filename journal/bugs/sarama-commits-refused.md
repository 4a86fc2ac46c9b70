# A Sarama group could never commit after a failover (assumptions-1 of 1.2.0)

- **Found by:** A model tester, on real processes of 1.2.0.
- **Symptom:** Each commit got `OFFSET_OUT_OF_RANGE`, which Sarama does not report, so each restart repeated the records.
- **Cause:** A commit's leader epoch was taken for that of the last record. Sarama repeats the one from its OffsetFetch.
- **Fix:** From cluster version 4 on no offset is assigned twice, so the coordinator compares the epoch with the entry only for clients that validate offsets. Epochs of a deleted topic or of another history are still refused for all.
- **Test:** `KafkaOffsetResetIT.acceptsACommitThatRepeatsTheEpochOfItsOffsetFetch`.
- **Cost:** The fault remains at cluster version 3, where an offset can be assigned again.
