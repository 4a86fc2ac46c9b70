# t28-2: A failover on two hosts left the cluster time pending

- **Found by:** a model tester, in the second fix of [history-1](history-1.md).
- **Symptom:** With one fast clock, a reboot of the other host and a restart of a node stopped all appends.
- **Cause:** The recorded time no longer refuted a fast clock, even if it was seconds old.
- **Fix:** It does if a current majority has elected the leader, outside a halt.
- **Test:** `ClusterTimeTest.followsRecordedTimeAfterFailoverIfNoHostIsSteady` failed without the fix.
- **Cost:** None.
