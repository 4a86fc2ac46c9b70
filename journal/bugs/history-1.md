# history-1: One slow clock of two became the cluster time (also leads-5)

- **Found by:** a model tester.
- **Symptom:** Timestamps were 4 s early, and after a drift retention trimmed early.
- **Cause:** The lower of two votes won up to 5 s, and the recorded time followed it.
- **Fix:** Above 1 s, the vote that has kept pace with the leader's monotonic clock counts. A new leader prefers a vote that
  is not before the recorded time.
- **Test:** The slow cases of `ClusterTimeTest.ignoresStepOrDriftOfOneOfTwoHosts` failed without the fix.
- **Rerun:** Its two scripts passed in one run each.
- **Open:** A new leader with two hosts still takes a clock that is slow by less than the age of the recorded time plus 1 s.
  It cannot tell that from a fast clock on the other host, which it may share. A tie in that case was tried, and failed three
  simulator seeds with timestamps that were hours or days wrong. `ignoresHostThatIsSlowByLessThanAgeOfRecordedTime` is expected to fail.
