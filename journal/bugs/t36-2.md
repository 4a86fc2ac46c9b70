# t36-2: A clock that is wrong by under 5 s wins after the other host reboots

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

## Closed in 1.2.0

- **Fix:** A lone host counts only within 1 s of a fixed reference: the last time that several hosts established, or else the one that the leader had tracked.
  The tracked time follows the result, so comparing with it let small steps add up. Each new leader can still add 1 s.
- **Test:** `ignoresSlightlyFastClockOfOnlyRunningHost` and `followsSmallStepsOfOnlyRunningHostForAtMostToleratedSkew`.
- **Cost:** After a correction of the lone clock by over 1 s, restarted heads wait until another host polls or is declared lost.
