# history-1: One slow clock of two became the cluster time (also leads-5)

- **Found by:** a model tester.
- **Symptom:** Timestamps were 4 s early, and after a drift retention trimmed early.
- **Cause:** The lower of two votes won up to 5 s, and the recorded time followed it.
- **Fix:** Above 1 s, the vote that has kept pace with the leader's monotonic clock counts. Without that reference, two plausible
  votes are a tie.
- **Test:** `ClusterTimeTest.ignoresStepOrDriftOfOneOfTwoHosts` (the slow cases) and
  `leavesTimeUnknownIfBothOfTwoHostsContinueRecordedTime` failed without the fix.
- **Rerun:** Its scripts passed in one run each.
- **Cost:** Retention by age waits in a tie, which now starts at 1 s between two votes.
