# t1-2: the retry of a stored entry is reported before earlier appends

- **Found by:** A model tester, on real processes.
- **Symptom:** Results of one stream arrived out of order.
- **Cause:** A head answers such a retry at once, and the stream ran its callback at once.
- **Fix:** `AppendStream` holds an acknowledgement until every earlier append has its result. After an earlier failure it ends as `UNKNOWN`.
- **Test:** `AppendTest.reportsTheRetryOfAStoredEntryAfterEarlierAppends`.
- **Rerun:** The scripts that showed it pass on the fixed build.
- **Cost:** None known.
