# kafkajs never stored a record in a re-created topic (kafka-3 of 1.2.0)

- **Found by:** A model tester, on real processes of 1.2.0.
- **Symptom:** `NOT_ENOUGH_REPLICAS` for ever, on a healthy cluster.
- **Cause:** Only a repeated batch may follow a gap in the sequences. `BatchOrder` recognized it by its checksum, and kafkajs gives each attempt new timestamps.
- **Fix:** For a client that rebuilds its retries, and so must await each send, the sequence and the record count identify a repetition.
- **Test:** `KafkaProtocolIT.continuesAfterAGapWhenRetriesOfKafkaJsHaveNewTimestamps`, seen to fail without the fix.
- **Cost:** None known.
