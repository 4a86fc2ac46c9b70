# history-1: One slow clock of two became the cluster time (also leads-5)

- **Found by:** a model tester.
- **Symptom:** Timestamps were 4 s early, and after a drift retention trimmed early.
- **Cause:** The lower of two votes won up to 5 s, and the recorded time followed it.
- **Fix:** Above 1 s, the vote that has kept pace with the leader's monotonic clock counts. A new leader prefers a vote that
  is not before the recorded time. Each poll also says whether the node's clock has kept pace with the cluster time, which outlasts any outage of the controllers.
- **Test:** The slow cases of `ClusterTimeTest.ignoresStepOrDriftOfOneOfTwoHosts` and `followsSteadyHostAfterOutageOfControllers` failed without the fix.
- **Rerun:** Its two scripts passed in one run each.
- **Open:** After a start of every process on the only two hosts, a clock that is slow by less than the outage counts. The same readings result from
  a shorter outage and a fast clock on the other host, so no rule is right for both. Waiting would stop appends at a skew of 1 s. `ignoresHostThatIsSlowByLessThanAgeOfRecordedTime` is expected to fail.
