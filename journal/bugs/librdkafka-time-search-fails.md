# librdkafka's search by time failed in a slow archive (reports-8 of 1.2.0, long-time-search)

- **Found by:** A model tester, on real processes of 1.2.0.
- **Symptom:** `offsets_for_times` for 64 archived partitions failed after 10 s, although the caller allowed 60 s.
- **Cause:** A node runs four searches at a time, so the native client's timeout passed. The broker answered with a retriable error, as it does after a scan of 20 s. librdkafka fails the whole call at the first error.
- **Fix:** For a client that does not retry, the broker repeats the search while the log answers a range query, until the client disconnects, for 5 minutes, or until no search of the connection has advanced for 20 s. The first version lacked the last rule, so an outage of the store blocked the connection's fetches; a model tester wrote the script that checks it.
- **Still open:** A search reads a backfill up to its match: see [time-search-after-backfill](time-search-after-backfill.md).
- **Test:** `KafkaReadIT.continuesASlowTimeSearchForAClientThatDoesNotRetry` and `endsATimeSearchThatMakesNoProgress`. Seen to fail without the fix.
- **Rerun:** The script of reports-8 holds.
- **Cost:** While a store is down, such a search fails after 20 s instead of 10 s, and the connection's later requests wait for it.
