# t30-3: no kafkajs client started while its first bootstrap node was cut off

- **Found by:** A model tester, on real processes.
- **Symptom:** Six of six clients failed for 60 s, although two healthy nodes were in their list.
- **Cause:** The node closed the connection, and kafkajs takes the next address only if it cannot connect.
- **Fix:** The node answers with the other brokers. [kafkajs-isolated-node](kafkajs-isolated-node.md) has the cost and the open cases.
- **Test:** `KafkaProtocolIT.redirectsKafkaJsFromANodeThatIsCutOff`.
