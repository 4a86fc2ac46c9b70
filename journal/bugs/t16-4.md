# t16-4: a large compressed call of kafkajs never succeeds

- **Found by:** A model tester, on real processes. The fix of kafka-4 made it likelier.
- **Symptom:** A call of 20 MB failed with most records stored, and later sends failed too.
- **Cause:** A request's batches after 16 MiB were refused for a retry, but kafkajs repeats the whole request.
- **Fix:** For a client that may be kafkajs, they wait for the earlier ones, and run one at a time.
- **Test:** `KafkaProtocolIT.storesAllBatchesOfAKafkaJsRequestThatExpandsPastTheLimit`. Seen to fail without the fix.
- **Rerun:** The script passes.
- **Cost:** One sync for each such batch.
