# After a tie of the clocks, a true `log resume` made the returning head diverge

- **Found by:** a model tester (tfixcore-3), in the fixes of [the tie](tied-clock-drifts-and-trims-early.md) and of [false resumptions](entries-after-false-resume.md). No release has it.
- **Symptom:** Two hosts ran with clocks 2 s apart, and lost power. After `log resume --all`, the former head with an uncommitted entry became `DIVERGED`.
- **Cause:** The recorded time stands still during a tie while heads admit appends, but was taken for the time of the power loss.
- **Fix:** A command says that the clocks give no time to record (cluster version 5). Until a time is recorded again, `StaleStateGuard.getStopTimeMs` is unknown, for the time limit and for the search of an archive.
- **Test:** `ClusterTimeTest.limitsTimestampsAtResumptionOnlyIfTimeWasRecordedUntilPowerLoss` failed before for ties of 2 s and 60 s.
- **Cost:** After a crash during a tie, timestamps do not reveal a restore from snapshots.
