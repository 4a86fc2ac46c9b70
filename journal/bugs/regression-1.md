# regression-1: a read without a start gets `OFFSET_TRIMMED`

- **Found by:** A model tester, on real processes.
- **Symptom:** 18 of 9,930 pages got 410 while retention trimmed.
- **Cause:** A trim came between the range query and the read.
- **Fix:** Subscriptions, pages and `read` choose such a start again while nothing has been delivered.
- **Test:** `ReadPositionTest.resolvesTheOldestEntryAgainAfterAConcurrentTrim`. Seen to fail without the fix. Only the script
  covers pages, and nothing covers `read`.
- **Rerun:** All 14,069 pages got 200.
- **Cost:** None known.
