# simulator-refused-minimum: A refused request weakened the simulator's quorum check

- **Found by:** a model, from the source.
- **Symptom:** After a refused `SetChainLength`, a commit by too few members passed the check of P5.
- **Cause:** `CommitRequiresQuorum` lowered its minimum when the request was sent.
- **Fix:** It lowers a log's minimum only when a leader publishes a value that the operator has requested.
- **Test:** `ShortChainScenarioTest.reportsCommitBelowMinimumAfterRefusedChangeOfChainLength` failed without the fix.
- **Rerun:** 1,000 seeds passed with the stricter check.
- **Cost:** None.
