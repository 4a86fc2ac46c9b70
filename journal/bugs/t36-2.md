# t36-2: A clock that is wrong by under 5 s wins after the other host reboots (partly open)

- **Found by:** a model tester, in the fixes of [t29-1](t29-1.md) and [t29-2](t29-2.md).
- **Symptom:** Of two hosts, the correct one rebooted with the leader. The other's clock, 4 s slow or fast, became the cluster time.
- **Cause:** The time that a new leader remembers refutes a vote only beyond 5 s.
- **Fix:** Of two hosts, the one within 1 s of that time counts.
- **Test:** `ClusterTimeTest.followsRecordedTimeAfterRebootIfOtherHostIsSlightlySlow` failed without the fix.
- **Rerun:** Its script passed in one run with the slow clock.
- **Cost:** None.
- **Open:** If the new leader shares the wrong clock, that clock is the only one, and the remembered time follows it. A wait from 1 s on
  failed in [history-1](history-1.md), and running on the monotonic clock alone has no bound on its error, so neither was tried here.
  `ignoresSlightlyFastClockOfOnlyRunningHost` is expected to fail.
