# K11: An empty node of empty controllers denied an existing topic

- **Found by:** a model developer, and reproduced by a model tester.
- **Symptom:** A client got the final `UNKNOWN_TOPIC` while the nodes with the data were down.
- **Cause:** The node trusted any confirmed table.
- **Fix:** While the table has never had a log, the answer is the retryable `UNAVAILABLE`.
- **Test:** `ControlPlaneScenarioTest.deniesNoTopicThroughEmptyNodeOfEmptyControllers` failed without the fix.
- **Rerun:** Its script passed in one run.
- **Cost:** Before a cluster's first topic, an unknown name fails at the timeout.
- **Remaining assumption:** nobody creates a topic on the empty controllers.
