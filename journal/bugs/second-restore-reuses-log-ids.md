# After a second restore, a new topic inherited checkpoints

- **Found by:** a model tester (leads-6 of 1.2.0).
- **Symptom:** A group of a new topic got `OFFSET_OUT_OF_RANGE` from the checkpoint of an earlier, unarchived one.
- **Cause:** Each restore started new log ids at the same distance above the archived ones.
- **Fix:** Archivers store the highest log id before they upload checkpoints, and the restore starts above it (version 5).
- **Test:** `ArchiveRestoreTest.storesTheHighestLogIdWithTheCheckpoints`, `ArchiveRestoreControlTest.givesNoTopicALogIdOfRestoredCheckpoints`.
- **Cost:** One listing for each upload of checkpoints. An archive that only 1.2.0 has written lacks the id.
