# t39-2: a node without the controllers resolved kafkajs patterns from its last table

- **Found by:** A model tester, in the fix of [t35-2](t35-2.md).
- **Symptom:** While one node had lost only its link to the controllers, 2 of 18 and 9 of 15 new groups silently omitted a topic.
- **Cause:** The node stayed in its chains, and the guard applied only to one that could not confirm them.
- **Fix:** It applies to every node whose table is not current.
- **Test:** `KafkaProtocolIT.resolvesNoPatternOfKafkaJsWithoutTheControllers`, seen to fail without the fix.
- **Rerun:** Its script passed in one run.
- **Cost:** [t40-1](kafkajs-pattern-without-controllers.md). The case of [t40-2](t40-2.md) remains.
