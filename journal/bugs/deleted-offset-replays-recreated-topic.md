# A deleted group offset read as the first offset of a re-created topic (kafka-7 of 1.2.0)

- **Found by:** A model tester, on real processes of 1.2.0.
- **Symptom:** After OffsetDelete, a consumer with `auto.offset.reset=latest` processed the whole topic again.
- **Cause:** The first offset stood for every absent offset, as long as the group remembered the former topic.
- **Fix:** It stands only for a register that was never written. OffsetDelete writes such a register before it deletes it.
- **Test:** `KafkaOffsetResetIT.reportsNoOffsetAfterItsDeletionInARecreatedTopic`.
- **Cost:** One more query for each partition of a re-created topic in OffsetFetch.
