# replication-5

Found by a model tester. Waiting appends, also of closed connections, held the budget of other clients and logs.

**Fix:** Those of closed connections are dropped, a client has a share, and small logs have an allowance.

**Test:** `AdmissionQueueTest`, `AppendBudgetTest`, `SyncingHeadScenarioTest`. No test was run without the fix. The reproduction script passed in one run on real processes.
