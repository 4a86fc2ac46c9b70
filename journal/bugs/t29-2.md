# t29-2: After a long reboot, the slow clock won, or none (also t29-3)

- **Found by:** a model tester, in the fix of [t28-2](t28-2.md).
- **Symptom:** Of two hosts, the correct one rebooted in 65 s with the leader. Timestamps were then 45 s early, or with a fast clock all appends waited.
- **Cause:** A new leader took the recorded time for recent, but that stands still during a tie.
- **Fix:** Every controller relates the time in the commands that it applies to its monotonic clock (`RecordedTimeTracker`), and a leader uses that instead.
  It counts only after 2 s with one offset, so a replay of the log does not.
- **Test:** The long reboots of `ClusterTimeTest.followsRecordedTimeAfterFailoverIfNoHostIsSteady` failed without the fix.
- **Rerun:** Both scripts, and that of t28-2, passed in one run each.
- **Cost:** A leader whose process has seen no cluster time cannot refute a fast clock, as after a cold start.
