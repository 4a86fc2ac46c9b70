# kafka-4: kafkajs reports success for records that it never sent again

- **Found by:** A model tester, on real processes.
- **Symptom:** After a failover, acknowledged records were missing, and later sends could fail for good.
- **Cause:** In `src/producer/sendMessages.js` of 2.2.4, a retry skips each broker that has answered, even if that broker now leads the failed partition. It also takes the sequence back, and uses it for other records.
- **Fix:** The defect needs two brokers in one call. Metadata of version 6, the highest of kafkajs, therefore names one leader for all partitions, and any node serves a connection that may be kafkajs's. Each node picks the same leader, because a consumer asks any of them. No error code could help: the broker that has answered gets no further request.
- **Test:** `KafkaJsIT`, with kafkajs 2.2.4. Seen to fail without the fix.
- **Rerun:** The script passes: 0 of 16,304 acknowledged records were missing or duplicated, and no send failed. In a variant with a kafkajs consumer, that read all 17,760 records; the previous build lost 7 of 6,144.
- **Cost:** One more hop for most partitions. All such clients with one `clientId` use one node, and wait in all partitions if no chain can replace it. One call is one request, of at most 9 MiB. Their admin API shows that leader. A node that does not hold the log reports no append time. Clients that send ApiVersions 2 or none get no `NOT_LEADER_OR_FOLLOWER` from a former leader, which relays until their next Metadata request.
