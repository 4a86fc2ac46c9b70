# A member's commit waited for an unavailable store

- **Found by:** A model developer. How it first showed was not recorded.
- **Symptom:** While the archive's store was down, a member's commit without a leader epoch failed if it, or the offset that it replaces, was archived. A member commits before it joins again, so this delays rebalances.
- **Cause:** A commit is stored unverified if its log fails a probe for 2 s. The probe was a range query, which needs no store, and the save then read the archive.
- **Fix:** The probe includes the reads of the archive that the save needs.
- **Test:** `KafkaOffsetResetIT.storesAMembersCommitWithoutAnEpochWhileTheStoreIsUnavailable`. Seen to fail without the fix.
- **Cost:** Up to two more reads of the archive for a commit of an archived offset.
