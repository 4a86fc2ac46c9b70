# Old objects in Glacier blocked recent retries and expiry

- **Found by:** a model tester (assumptions-5 of 1.2.0, with a mock of S3).
- **Symptom:** The retry of a request in a readable object got `UNAVAILABLE`.
- **Cause:** Binary searches begin in the middle of the archive, and `InvalidObjectState` counted as an outage.
- **Fix:** The searches for a request and for a time continue above an offline object. A time's result counts only if a readable block is older too.
- **Test:** `ArchiveReaderTest.searchesRecentObjectsWhileOldOnesAreOffline`.
- **Cost:** None. An expiry whose own boundary is offline still fails, because only the objects have their timestamps.
