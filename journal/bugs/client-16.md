# client-16: positions without a fingerprint miss reused offsets (also client-15, user-3)

- **Found by:** A model tester, on real processes.
- **Symptom:** After a restore or a re-created topic, `saveOffset`, an idle subscription and the position of an empty page each
  skipped 50 entries.
- **Cause:** Only a delivered entry supplied a fingerprint, and `saveOffset` read one from the new history.
- **Fix:** `PositionQueries` gives each chosen start a fingerprint. An idle subscription at a plain offset fetches one.
  `saveOffset` verifies the last loaded or saved position after its read. A plain offset cannot show a change that lies wholly
  after that position, so the manual uses `savePosition`.
- **Test:** `ReadPositionTest.endsAnIdleSubscriptionThatReconnectsToAnotherHistory` and
  `CheckpointStoreTest.refusesToSaveAnOffsetAfterItsHistoryWasAbandoned`. Seen to fail without the fix.
  `HttpApiTest.givesAReaderWithoutEntriesAPositionWithAFingerprint` covers pages.
- **Rerun:** The scripts that showed it pass on the fixed build.
- **Cost:** One more read for such a start, and for each write of `saveOffset`.
