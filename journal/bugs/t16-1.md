# t16-1: kafkajs reorders records after its first send to another topic

- **Found by:** A model tester, on real processes. The fix of kafka-4 caused it, and no release had it.
- **Symptom:** Without a fault, concurrent sends were reordered by up to 50 calls.
- **Cause:** The single leader depended on the requested topics. kafkajs numbers a call when it gets its broker's lock, so calls to a new leader pass those that wait for the old one.
- **Fix:** The leader is chosen among those of the oldest replicated topic. It changes only with that topic or its heads.
- **Test:** `KafkaProtocolIT.keepsTheLeaderOfKafkaJsWhenItUsesANewTopic`. Seen to fail without the fix.
- **Rerun:** The script passes, and so does that of kafka-4.
- **Cost:** kafkajs uses only the nodes that lead that topic.
