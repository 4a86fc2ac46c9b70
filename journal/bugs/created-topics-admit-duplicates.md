# Topics from CreateTopics admitted producers without idempotence (known-8 of 1.2.0)

- **Found by:** A model tester, on real processes of 1.2.0.
- **Symptom:** A killed head left 14 to 101 records twice, for a producer with a client id of Connect, or any producer of a compacted topic.
- **Cause:** The defaults were chosen so that Connect and schema registries need no setting. I found no property of a request that shows a retry to be harmless.
- **Fix:** `kafka.allow.non.idempotent` is `false` in every new topic. Connect passes topic configs for its three stores, and `producer.enable.idempotence` for its tasks.
- **Test:** `KafkaAdminIT.admitsNoProducerWithoutIdempotenceByDefault`, seen to fail without the fix. `KafkaToolsIT` runs Connect and MirrorMaker with the documented settings.
- **Cost:** Connect and MirrorMaker need four worker settings. Topics that 1.2.0 created keep their value, which cannot be told from an operator's.
