# t36-2: A clock that is wrong by under 5 s wins after the other host reboots (open)

- **Found by:** a model tester, in the fixes of [t29-1](t29-1.md) and [t29-2](t29-2.md).
- **Symptom:** Of two hosts, the correct one rebooted with the leader. The other's clock, 4 s slow or fast, became the cluster time.
- **Cause:** The time that a new leader remembers refutes a vote only beyond 5 s.
- **Not tried:** Preferring the vote nearest to that time. It was found too late for a tested fix.
- **Test:** `ClusterTimeTest.followsRecordedTimeAfterRebootIfOtherHostIsSlightlySlow` is expected to fail.
