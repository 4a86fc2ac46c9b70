# t29-1: One fast clock voted twice

- **Found by:** a model tester.
- **Symptom:** While one host ran the leader and the only polling nodes, its clock moved timestamps by 1,500 s, or trimmed entries early.
- **Cause:** The leader's vote confirmed that of its own host, and without a disagreement nothing was compared with the earlier time.
- **Fix:** While other hosts are missing, a step of over 5 s from the time of [t29-2](t29-2.md)'s tracker leaves the time pending.
- **Test:** `ClusterTimeTest.leavesTimePendingIfLeaderSharesSteppedClockOfOnlyRunningHost` failed without the fix.
- **Rerun:** Both variants of its script passed in one run each.
- **Cost:** A correction of that host's clock also waits for another host, or for `declare-lost`.
- **Open:** A leader that has started since the other hosts stopped remembers no time, and follows the only clock that runs. Its inputs equal those of a
  correct clock after a longer outage, so only the other controllers' clocks could tell, and they are not sent. That was not tried.
  `ignoresFastClockOfOnlyRunningHostAfterRestartOfLeader` is expected to fail.
