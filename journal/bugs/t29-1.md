# t29-1: One fast clock voted twice

- **Found by:** a model tester.
- **Symptom:** While one host ran the leader and the only polling nodes, its clock moved timestamps by 1,500 s, or trimmed entries early.
- **Cause:** The leader's vote confirmed that of its own host, and without a disagreement nothing was compared with the earlier time.
- **Fix:** While other hosts are missing, a step of over 5 s from the time of [t29-2](t29-2.md)'s tracker leaves the time pending.
- **Test:** `ClusterTimeTest.leavesTimePendingIfLeaderSharesSteppedClockOfOnlyRunningHost` failed without the fix.
- **Rerun:** Both variants of its script passed in one run each.
- **Cost:** A correction of that host's clock also waits for another host, or for `declare-lost`.
- **Second fix:** A leader that had started since the other hosts stopped remembered no time, and followed the only running clock. Without a remembered
  time or a steady node, the time is now pending. `ignoresFastClockOfOnlyRunningHostAfterRestartOfLeader` failed without that. No script shows this case on real processes.
- **Its cost:** A restarted head waits there with a correct clock too, until another host polls or its nodes are declared lost.
