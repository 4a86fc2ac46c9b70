# client-1: a paused subscription skips intact entries before a lost range

- **Found by:** A model tester, on real processes.
- **Symptom:** A slow reader got `OFFSET_LOST` after 1 of 1,000 intact entries, and continued after the range.
- **Cause:** A final refusal closed the subscription at once, which discarded the undelivered batches.
- **Fix:** `LogSubscription` keeps every final refusal pending until its cursor is empty.
- **Test:** `ReadPositionTest.deliversReceivedEntriesBeforeAFinalRefusal`. Seen to fail without the fix.
- **Rerun:** The scripts that showed it pass on the fixed build.
- **Cost:** None known.
