# t31-5: `log compare` failed under retention

- **Found by:** A model tester, on real processes.
- **Symptom:** 3 of 79 calls on identical replicas exited 1 with `OFFSET_TRIMMED`.
- **Cause:** A trim came between the range query and a read.
- **Fix:** The comparison continues at the members' highest start offset, and reports the range from there.
- **Test:** `ReplicaComparisonTest.continuesAfterConcurrentTrim`. Seen to fail without the fix.
- **Rerun:** All 150 calls in three clusters succeed.
- **Cost:** If a trim removes the whole range, the command reports 0 compared entries.
