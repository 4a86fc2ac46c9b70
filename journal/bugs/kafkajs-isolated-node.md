# kafkajs-isolated-node: kafkajs stays at a node that has lost the controllers (partly open)

- **Found by:** A model tester, as a lead. A model developer and another model tester (t30-3) reproduced it on real processes.
- **Symptom:** No producer or consumer started if that node was its first bootstrap address. With only chains of one, 2 of 14 producers failed to send to healthy logs.
- **Cause:** The node closed the connection at a Metadata request, and kafkajs takes the next address only if it cannot connect (`src/cluster/brokerPool.js`). A sole replica stays in the table and answers pings, so it remained the single leader, and refused every batch.
- **Fix:** Such a node answers from its last table, without itself and with another leader. kafkajs then disconnects from it. A sole replica is the single leader only if it reaches the controllers, and a node without them prefers any other that runs.
- **Still open:** The admin client would report the outdated table as a result, so it is still disconnected. It is recognized by `allowAutoTopicCreation: false`, and other clients with that setting send the same request. An error for a topic that the table lacks makes kafkajs discard the response's brokers, so that request is not answered either. These calls fail with an error.
- **Test:** `KafkaProtocolIT.redirectsKafkaJsFromANodeThatIsCutOff`, `skipsALeaderOfKafkaJsThatHasLostTheControllers` and `prefersAnotherLeaderForKafkaJsWithoutTheControllers`. Seen to fail without the fix. `redirectsKafkaJsWithoutAutomaticTopicCreation` is expected to fail.
- **Rerun:** All 14 producers and 6 groups continue when a node loses the controller, or all servers. So do the producers with chains of one. The script of t30-3 passes.
- **Cost:** A redirected client has that table and a random leader until its next refresh. If no topic is replicated, its Metadata request waits for a poll of the controllers.
