# t24-2: the validation of an unreadable log delays a consumer's other logs

- **Found by:** A model tester, on real processes.
- **Symptom:** A Java member that started while one log was unreadable got its other partitions only every 10 s.
- **Cause:** OffsetForLeaderEpoch waited for the native client's timeout, on the connection that also fetches.
- **Fix:** Its range query has the 1 s timeout of a fetch. So has that of ListOffsets, if the client names a leader epoch.
- **Test:** `KafkaProtocolIT.refusesQueriesOfAnUnreadableLogBeforeTheNativeTimeout` and `refusesListOffsetsOfAnUnreadableLogBeforeTheNativeTimeout`. Seen to fail without the fix.
- **Rerun:** The script passes, with at most 2.7 s.
- **Cost:** Each retry still delays the other partitions by 1 s.
