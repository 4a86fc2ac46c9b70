# raised-limit-trim: An idle log was trimmed under a limit that had been raised

- **Found by:** a model developer, by reading the code.
- **Symptom:** `topic set-retention` lowered a size limit, and a second command raised it. After that one had returned, logs were
  still trimmed to the lower limit, in 8 of 10 attempts with four logs each.
- **Cause:** An idle replica reuses its report for up to 1.9 s. A change of the topic did not discard it, so the poll combined the
  new table version with the trim offset of the former limit.
- **Fix:** A report is reused only while its trim offset is still the proposed one.
- **Test:** `TrimScenarioTest.withdrawsTrimProposalOfIdleHeadWhenLimitIsRaised` failed on 8 of 10 seeds without the fix.
- **Rerun:** A new script failed before the fix. None of its 10 attempts failed after it.
- **Cost:** None.
