# K26: The check of a read error in a snapshot had no test

- **Found by:** a model, in a review.
- **Symptom:** None.
- **Cause:** The check was added without a test.
- **Fix:** None was needed; raft-9 has added the test.
- **Test:** The cases of `DamagedDirectoryTest.keepsLogWithPeersAfterReadErrorAtStart` for the snapshot and its checksum failed
  when a read error counted as damage.
- **Rerun:** There is no script.
- **Cost:** None.
