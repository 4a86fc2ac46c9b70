# quota-delays-other-topics (open): a throttle delays a producer's other topics (reports-9 of 1.2.0)

- **Found by:** A model tester, on real processes of 1.2.0.
- **Symptom:** Records of a topic without a quota waited up to 40 s behind a burst for a topic with one.
- **Cause:** A producer has one connection to a broker, and its requests are answered in order. Kafka throttles connections too.
- **Considered, not built:** Refusing the throttled topic's batches instead of delaying the connection. The producer would resend megabytes at each backoff, librdkafka ends after 32,768 refusals, and a batch with `acks=0` cannot be refused.
- **Test:** `KafkaUnacknowledgedIT.storesABatchOfAnotherTopicDuringAThrottle` is expected to fail.
