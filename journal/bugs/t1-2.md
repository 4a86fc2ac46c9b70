# t1-2: the retry of a stored entry is reported before earlier appends

- **Found by:** A model tester, on real processes.
- **Symptom:** Results of one stream arrived out of order.
- **Cause:** A head answers such a retry at once, and the stream ran its callback at once.
- **Fix:** `AppendStream` holds an acknowledgement until every earlier append has its result. It stays an acknowledgement after an
  earlier failure, because the entry is stored.
- **Test:** `AppendTest.reportsTheRetryOfAStoredEntryAfterEarlierAppends`.
- **Rerun:** Its results are in order. The script still exits 1, because it also expects that retry to fail. Ending it as `UNKNOWN`
  was tried and undone: an HTTP batch with a final refusal then got 504 instead of 409, and would be repeated for ever.
- **Cost:** None known.
