# Subscriptions on a narrow link mostly downloaded batches again (scale-3 of 1.2.0)

- **Found by:** a model tester.
- **Symptom:** A saturated link carried 574 MB for 141 MB of entries.
- **Cause:** A subscription that waited for its turn timed out, and the batch that it read again for its comparison reset its backoff.
- **Fix:** It waits up to ten timeouts while large responses of others arrive, until each of them could have had four turns. Only a new entry or a heartbeat resets the backoff.
- **Test:** `SlowDownloadTest.downloadsEachBatchOnceForSubscriptionsThatShareSlowLink`.
- **Cost:** On a connection that is busy with large batches, a stalled replica is left after up to 30 s instead of 3 s.
