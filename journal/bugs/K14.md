# K14: a local cluster accepts producers without idempotence

- **Found by:** Already recorded in the manual.
- **Symptom:** Under `cluster start`, such a producer could duplicate and reorder records without an error.
- **Cause:** `cluster start` enabled them.
- **Fix:** It does so only with `--kafka-allow-non-idempotent`.
- **Test:** `KafkaProtocolIT.acceptsProducersWithoutIdempotenceInALocalClusterOnlyOnRequest`. Seen to fail without the fix.
- **Rerun:** There is no script.
- **Cost:** kcat and librdkafka need `enable.idempotence=true` or the option.
