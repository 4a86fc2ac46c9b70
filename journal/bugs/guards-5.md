# guards-5

- Found by: a model tester.
- Symptom: One connection's subscriptions exhausted the heap.
- Cause: They were limited only for each log.
- Fix: A limit for the node, and half of it for a connection.
- Test: SubscriptionLimitScenarioTest.
- Script: It passes.
- Cost: One subscription for each 4 KiB of heap.
