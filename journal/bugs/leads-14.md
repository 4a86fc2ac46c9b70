# leads-14

- Found by: a model tester.
- Symptom: Timestamps fell after two quick failovers.
- Cause: A head that had skipped the last batch had no lower bound.
- Fix: A skip carries and stores the last timestamp. Retention by age uses the same search, and was not tried separately.
- Test: TrimScenarioTest.boundsTimestampsOnMemberThatHasCopiedNoEntry.
- Script: It passes.
- Cost: One record for each skip.
