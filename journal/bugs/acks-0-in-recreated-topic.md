# acks-0-in-recreated-topic (partly open): delayed batches enter a re-created topic

- **Found by:** A model tester of the fixes for 1.3.0.
- **Symptom:** A quota delayed a producer with `acks=0`, and its topic was deleted and created again with more logs. 95 earlier records entered the new topic at their former partition index. Release 1.2.0 stored 125.
- **Cause:** `KafkaConnection` starts no Produce request during a throttle, so the requests wait in both sockets, and Produce 8 names no topic id. Batches that the broker has converted keep their topic id.
- **Fix:** The deletion of a topic ends the throttle that its request has caused, within 100 ms (`ProduceThrottle`). The backlog is then read and refused, as it would be without a quota. No batch is refused while its topic exists.
- **Still open:** The topic is created again before the backlog has been read, or another topic's quota delays the connection. The bytes of a request that waited in the producer's socket equal those of one that was written after the creation.
- **Built and dropped:** Ending each delayed connection that had used the topic and refusing all its later batches for that name, and deciding by record timestamps on other connections. It closed the open cases, but lost valid batches for the new topic: those that Sarama writes until it notices the close, and those of a backfill or a late clock. A loss ranks above this fault.
- **Rejected:** Reading ahead during a throttle covers only a bounded backlog, and lets one throttled producer take the memory of the kept batches. Produce 13 names the topic id, but only the newest clients send it.
- **Test:** `KafkaUnacknowledgedIT.storesNoDelayedBatchInARecreatedTopic`, seen to fail without the fix. `storesNoBatchInARecreatedTopicBehindTheQuotaOfAnother` is expected to fail.
- **Cost:** Ten checks a second for each throttled connection with `acks=0`.
