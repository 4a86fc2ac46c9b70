# slow-subscription: a subscription on a slow link never finished a large response

- **Found by:** A model developer, on real processes.
- **Symptom:** At 128 kbit/s, no entry of 1 MB arrived in 300 s. At 600 kbit/s, a backlog of entries of 100 kB delivered one in 120 s.
- **Cause:** Only a complete response counted as progress. Each move restarted the download beside the abandoned one, and the comparison of the previous entry reset the doubled timeout.
- **Fix:** From a timeout until it has caught up, a subscription does not move while its own response is arriving. A timeout closes a connection that carries an abandoned response.
- **Test:** `SlowDownloadTest.deliversBatchWhoseDownloadExceedsEverySubscriptionTimeout` and `deliversSlowBatchAfterFastComparisonOfPreviousEntry`. Seen to fail without the fix.
- **Rerun:** The entry of 1 MB arrives after 71 s. The backlog delivers 13 entries in 25 s.
- **Cost:** The first slow member is still left. If the next one's own link is slow too, the subscription stays there while bytes arrive. Subscriptions of one client share a slow link unevenly.
