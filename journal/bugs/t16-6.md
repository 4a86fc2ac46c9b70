# t16-6: kafkajs waits for a topic that it does not use

- **Found by:** A model tester, on real processes. The fixes of kafka-4 and t16-1 caused it.
- **Symptom:** Sends to a whole topic failed while every member of the oldest topic's log was down.
- **Cause:** That log's dead head stays in the chain table, and so remained the single leader of kafkajs. The table does not say which nodes are down.
- **Fix:** `SingleLeaderSelector` pings its choice, and takes the next candidate after 2 s without an answer. It follows the table meanwhile, so an ordinary failover changes the leader once.
- **Test:** `KafkaProtocolIT.givesKafkaJsARunningLeaderWhileTheOldestTopicIsDown`. Seen to fail without the fix.
- **Rerun:** The script passes, and so do those of t16-1 and kafka-4.
- **Cost:** One ping for each Metadata request of kafkajs, and up to 2 s for each dead candidate. The leader changes back when the node returns, which can [reorder concurrent calls](kafkajs-concurrent-sends.md). For a node that has lost the controllers, see [kafkajs-isolated-node](kafkajs-isolated-node.md).
