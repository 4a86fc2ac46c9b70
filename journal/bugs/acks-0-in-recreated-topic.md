# acks-0-in-recreated-topic (open): delayed batches enter a re-created topic

- **Found by:** A model tester of the fixes for 1.3.0.
- **Symptom:** A quota delayed a producer with `acks=0`, and its topic was deleted and created again with more logs. 95 earlier records entered the new topic at their former partition index. Release 1.2.0 stored 125.
- **Cause:** By reading: `KafkaConnection` starts no Produce request during a throttle, so the requests wait in both sockets, and Produce 8 names no topic id. Batches that the broker has converted keep their topic id.
- **State:** No fix was built, and there is no test. The bytes of a request that waited in the producer's socket equal those of one that was written after the creation.
- **Rejected:** Dropping the rest of such a connection's batches loses valid ones for the new topic. Reading ahead during a throttle covers only a bounded backlog, and lets one throttled producer take the memory of the kept batches. Produce 13 names the topic id, but only the newest clients send it.
