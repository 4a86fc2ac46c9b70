# history-1: One slow clock of two became the cluster time (also leads-5)

- **Found by:** a model tester.
- **Symptom:** Timestamps were 4 s early, and after a drift retention trimmed early.
- **Cause:** The lower of two votes won up to 5 s, and the recorded time followed it.
- **Fix:** Above 1 s, the vote that has kept pace with the leader's monotonic clock counts. A new leader prefers a vote that
  is not before the recorded time. Each poll also says whether the node's clock has kept pace with the cluster time, which outlasts any outage of the controllers.
- **Test:** The slow cases of `ClusterTimeTest.ignoresStepOrDriftOfOneOfTwoHosts` and `followsSteadyHostAfterOutageOfControllers` failed without the fix.
- **Rerun:** Its two scripts passed in one run each.
- **Second fix:** After a start of every process on the only two hosts, the recorded time chose the clock, so the error could be as
  long as the outage. A slow clock after a long outage gives the same readings as a fast one after a short outage, so it now only excludes an earlier clock.
  Above a disagreement of 5 s, restarted heads and retention by age now wait until the clocks agree.
  `leavesTimePendingAfterColdStartUntilOnlyTwoHostsAgree` failed without that.
- **Cost:** Such a cluster admits no appends until the clock is corrected. Status says so.
- **Second rerun:** With a clock that was 7 s slow, a new script failed before the second fix and passed after it.
- **Third fix:** Up to a disagreement of 5 s the earlier clock still counts, so its entries were trimmed that much early once it was
  corrected. Retention by age now allows for those 5 s. `ControlPlaneScenarioTest.keepsEntryForItsAgeLimitAfterSlowClusterTimeIsCorrected`
  failed without that, and a new script failed before it and passed after it. Every entry is kept 5 s longer.
- **Open:** Timestamps can be up to 5 s early. `ignoresHostThatIsSlowByLessThanAgeOfRecordedTime` is expected to fail.
- **Proof:** After a restart of every process, the only inputs are two clocks that read T and T + 4 s, and a recorded time below both.
  They are the same whether the true time is T or T + 4 s, and no timestamp is within 1 s of both. Only a wait avoids the error. That
  was tried from 1 s on: simulated clusters of two, whose clocks differ by up to 4 s, then never admitted an append again.

## Closed in 1.2.0

- **Fix:** The vote is tied from 1 s of disagreement on, unless one clock continues the earlier cluster time. By the proof above, only this wait is right.
- **The earlier failure:** 15 of 300 seeds failed again, because simulated clocks keep an error of up to 2 s for ever. The simulated operator now
  synchronizes them after status has asked for that for 1 s.
- **Test:** `leavesTimePendingWhileHostIsSlowByLessThanAgeOfRecordedTime` replaces the expected failure, which demanded the true time from inputs that do not determine it.
