# A position with a fingerprint was saved past the end of its log

- **Id:** A lead of tester-clients, reproduced in a unit test
- **Found by:** A model tester of 1.2.0.
- **Symptom:** A position of another, longer log was saved without an error.
- **Cause:** Only the read that completes a plain offset noticed the end.
- **Fix:** Such a save queries the range of the log, beside its other queries. A log that does not answer within 1 s passes, because a save did not depend on it before; the next load compares the position.
- **Test:** `CheckpointStoreTest.refusesAPositionOfAnotherLogThatIsPastTheEnd` and `savesAPositionWhileItsLogIsUnavailable`.
- **Cost:** One more query for each save, and up to 1 s while the log is unavailable.
