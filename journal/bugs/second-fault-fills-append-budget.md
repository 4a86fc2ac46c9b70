# A second fault let stalled logs stop their heads' other logs (`stalled-logs-fill-budget`)

- **Found by:** reading, as the remainder of limits-2 of 1.2.0.
- **Symptom:** One fault stalled logs with a full window of uncommitted appends, and another did so again. No other log of that head admitted an append.
- **Cause:** The logs that could commit were allowed all the memory that was left, so the next stall took all of it.
- **Fix:** They use at most half of what the stalled logs leave of a total, which is at most 7/64 of the heap. Each fault can therefore only halve their window.
- **Rejected:** One append at a time without a total: its memory grows with the number of logs. Dropping stalled appends: they are in the log, and may yet commit.
- **Test:** `AppendBudgetTest.admitsOtherLogsAfterSeveralGroupsOfLogsHaveStalled`, which replaces the expected failure with 2 faults by 4 to 14.
- **Cost:** 1/64 of the heap more in the worst case.
- **Limit:** An append is admitted whole, so halving ends at its size. With appends of 1 MiB that fill the window before each fault, the default heap lasts for at least 7 overlapping faults, and 128 MiB for 4.
