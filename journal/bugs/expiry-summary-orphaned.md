# A second restart orphaned the id summary of an expiry

- **Found by:** a model tester (tools-2 of 1.2.0).
- **Symptom:** A restore waited for the ids of expired entries, and after `accept-data-loss` a retry was stored again.
- **Cause:** The expiry writes in the present history. If that never gets an object, the next history does not descend from it.
- **Fix:** If the ancestors lack a summary of expired offsets, the search takes one from any history that has the same objects there. Writing elsewhere was rejected, because it would not repair existing archives.
- **Test:** `ArchiveRestoreTest.findsTheSummaryOfAnExpiryInAHistoryWithoutObjects`.
- **Cost:** In that case, a few requests for each history of the log.
