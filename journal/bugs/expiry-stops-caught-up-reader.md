# `archive expire` stopped a reader that had processed every expired entry (user-7 of 1.2.0)

- **Found by:** a model tester.
- **Symptom:** A reader whose position was the new start failed at every attempt with "cannot compare the entry before position".
- **Cause:** Only a node's own trim kept the fingerprint of the last removed entry.
- **Fix:** An expiry stores it in `LOG/fingerprints/OFFSET` before the controllers move the start, and nodes add it to their refusal of that offset. Skipping the comparison was rejected: an undetected rollback can still reuse offsets.
- **Test:** `ArchiveRestoreScenarioTest.returnsTheFingerprintOfTheLastExpiredEntry`.
- **Cost:** One small object for each expiry of a log. During an outage of the store, a read of that one offset gets `UNAVAILABLE` instead of `OFFSET_TRIMMED`. An expiry by 1.2.0 has no fingerprint.
