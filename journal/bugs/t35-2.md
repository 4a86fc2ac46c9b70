# t35-2: a pattern subscription of kafkajs omits an existing topic

- **Found by:** A model tester, on real processes. The fix of [kafkajs-isolated-node](kafkajs-isolated-node.md) caused it.
- **Symptom:** 4 to 5 of 12 new consumers silently omitted a topic that was created while a node was cut off.
- **Cause:** That node answered every request for all topics from its last table. kafkajs resolves a pattern once, at a random broker.
- **Fix:** It does so only for the first Metadata request of a client's first connection, which kafkajs uses to find the brokers.
- **Test:** `KafkaProtocolIT.redirectsKafkaJsFromANodeThatIsCutOff`. Its previous form required the answer that it now forbids. The new form was not run without the fix.
- **Rerun:** The script passes, and so does that of t30-3.
- **Cost:** None known.
