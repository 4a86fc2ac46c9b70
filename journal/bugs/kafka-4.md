# kafka-4: kafkajs reports success for records that it never sent again (open)

- **Found by:** A model tester, on real processes.
- **Symptom:** kafkajs reports success for records that it never sent again.
- **Cause:** In `src/producer/sendMessages.js` of 2.2.4, a retry skips each broker that has answered, even if that broker now leads the failed partition. It also takes the sequence back, and uses it for other records.
- **Fix:** None is possible at the node, which never receives those records. If the first attempt was stored after all, each later batch has its ids and is refused; acknowledging those would lose them. The manual says when kafkajs is unsafe.
- **Test:** None: the build has no kafkajs, and a test of the node cannot show a request that is never sent.
- **Rerun:** 2 of 3,840 acknowledged records were missing, and 12,672 failed with `OUT_OF_ORDER_SEQUENCE_NUMBER`, up to the last one.
- **Cost:** None.
