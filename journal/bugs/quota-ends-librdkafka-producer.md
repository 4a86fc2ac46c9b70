# A quota ended an idempotent librdkafka producer fatally (leads-14 of 1.2.0)

- **Found by:** A model tester, on real processes of 1.2.0.
- **Symptom:** After 24 s of refusals: `Unable to reconstruct MessageSet`.
- **Cause:** A quota's refusal was `NOT_ENOUGH_REPLICAS`, whose retries librdkafka [counts until its backoff overflows](kafka-1.md).
- **Fix:** Clients that count retries get `NOT_LEADER_OR_FOLLOWER`, also for the batches behind the refused one.
- **Test:** `KafkaProtocolIT.refusesABatchAboveAQuotaWithACodeThatLibrdkafkaDoesNotCount`.
- **Cost:** Each refusal makes such a client refresh its metadata.
