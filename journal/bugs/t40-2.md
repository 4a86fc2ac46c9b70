# t40-2: t39-2 remains with `allowAutoTopicCreation: false` (open)

- **Found by:** A model tester, in the fix of [t39-2](t39-2.md).
- **Symptom:** 7 of 15 and 5 of 12 new pattern consumers silently omitted a topic.
- **Cause:** The guard exempts that setting, because the admin client sends the same request and must work without the controllers.
- **Not tried:** Refusing both, or asking the other nodes as in [t40-1](t40-1.md).
- **Test:** `KafkaProtocolIT.resolvesNoPatternWithoutTheControllersOrAutomaticTopicCreation` is expected to fail.
