# t21-1: a restarted disk queue gave up trimmed events one by one

- **Found by:** A model tester, on real processes.
- **Symptom:** After a clean restart, 20,000 acknowledged and trimmed events were given up at 8 a second, while new ones waited.
- **Cause:** An event of another log held the only record of progress. Each refusal then cost a backoff of 100 ms, and a resend of the whole window.
- **Fix and cost:** Those of [t21-3](t21-3.md).
- **Test:** `DiskQueueTest.sendsNoAcknowledgedEventAgainWhileAnEarlierOneWaits` and `RetryTimerTest`. Seen to fail without the fix.
- **Rerun:** The script passes.
