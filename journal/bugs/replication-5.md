# replication-5

- Found by: a model tester.
- Symptom: Waiting appends, also of closed connections, held a node's budget, and other clients and logs (review-5) were refused.
- Cause: The budget had no shares, and a close freed nothing.
- Fix: Held appends of closed connections are dropped, a client has a third of its log, and small logs have an allowance.
- Test: AdmissionQueueTest, AppendBudgetTest, SyncingHeadScenarioTest.dropsHeldAppendsOfClosedConnection.
- Script: It passes.
- Cost: A client that waits for lookups gets `OVERLOADED` earlier.
