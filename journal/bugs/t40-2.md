# t40-2: t39-2 remained with `allowAutoTopicCreation: false`

- **Found by:** A model tester, in the fix of [t39-2](t39-2.md).
- **Symptom:** 7 of 15 and 5 of 12 new pattern consumers silently omitted a topic.
- **Cause:** The guard exempted that setting, because the admin client sends the same request.
- **Fix:** The guard applies to both. The admin client's list was as outdated as the consumer's.
- **Test:** `KafkaProtocolIT.resolvesNoPatternWithoutTheControllersOrAutomaticTopicCreation`, which was an expected failure.
- **Cost:** `listTopics` and `describeCluster` of kafkajs fail at a node without the controllers.
