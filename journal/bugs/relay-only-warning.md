# relay-only-warning: a relay-only node blamed its setting `controllers`

- **Found by:** A model tester, as a lead. A model developer reproduced it on real processes.
- **Symptom:** It warned that no leader had confirmed a poll.
- **Cause:** The stopped poller still searched for a leader.
- **Fix:** It ignores ticks.
- **Test:** `ControllerPollerTest.logsNoMissingLeaderAfterStop`. Seen to fail without the fix.
- **Rerun:** The warning is gone.
- **Cost:** None.
