# t16-6: kafkajs waits for a topic that it does not use (open)

- **Found by:** A model tester, on real processes. The fixes of kafka-4 and t16-1 caused it. They stay, because a loss and a reordering are worse.
- **Symptom:** Sends to a whole topic failed while every member of the oldest topic's log was down.
- **Cause:** That log's dead head stays in the chain table, and so remains the single leader of kafkajs. The table does not say which nodes are down.
- **Fix:** None was attempted, for lack of time. The node could probe each candidate and skip a silent one. A probe that times out under load would change the leader, which reorders concurrent sends.
- **Test:** `KafkaProtocolIT.givesKafkaJsARunningLeaderWhileTheOldestTopicIsDown` is expected to fail.
