# A false `log resume` assigned offsets again that a running standby held

- **Found by:** a model tester of the fixes for 1.3.0, as a lead.
- **Symptom:** The controller and a member returned to snapshots, and the standby had three later committed entries. In some runs the log resumed without them, and the standby became `DIVERGED`.
- **Cause:** The recovery awaits only the reports of members. It could choose its reference before the standby had polled after the halt.
- **Fix:** The command records the highest commit offset that a running holder of the last active epoch reports. The coverage rule then waits for a log of that length.
- **Failed attempt:** The recovery waited for a holder whose last report had a later commit. After a halt, the leader has no report of it yet. Waiting for every holder without a poll would delay real failovers.
- **Test:** `PartialResumptionTest.resumesFromStandbyWithLaterCommitAlthoughItLearnsOfTheFenceLast` failed before. The tester's script failed in 1 of 4 runs before, and in 0 of 5 after; a sixth resumed before any member ran.
- **Cost:** If that standby is lost right after the command, the log waits for `log accept-data-loss`.
