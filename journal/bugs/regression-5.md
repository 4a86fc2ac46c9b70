# regression-5: a follower of a rebuilt cluster stays silent

- **Found by:** A model tester, on real processes.
- **Symptom:** `read --follow` printed nothing for 60 s.
- **Cause:** Another cluster id is a retryable failure, because one address may be reused.
- **Fix:** A subscription fails with `HISTORY_CHANGED` once every address of its log has shown another cluster id.
- **Test:** `ReadPositionTest.failsOnlyWhenAnotherClusterHasEveryAddress`. Seen to fail without the fix.
- **Rerun:** The find had no script.
- **Cost:** None known.
