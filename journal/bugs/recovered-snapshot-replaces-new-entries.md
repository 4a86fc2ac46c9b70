# A snapshot from the archive replaced entries that were acknowledged after a rollback

- **Found by:** A model developer, from a lead that was only read, and then on real processes.
- **Symptom:** All disks returned to block snapshots, and the cluster started without an adoption. The archive had a later snapshot of a compacted log, but not that log's later entries. Two of four newly acknowledged entries vanished at the next trim, their offsets returned entries from before the rollback, and a key had no value until then.
- **Cause:** Each log searches the archive alone. The snapshot log recovered its pages and got a gap. The compacted log found nothing, and assigned the offsets again, which is `backup-offsets`. With no gap in that log, the snapshot counted as valid. After `adopt-node-state --from-backup` both logs get gaps, and two runs of that were correct.
- **Fix:** `SnapshotLog` abandons a snapshot that awaits its trim and precedes a lost end of its own log, if the previous one covers the trimmed offsets.
- **Rejected:** Giving the compacted log a gap when its snapshot log finds later pages. It can have resumed by then, so every cold start would have to wait for both searches.
- **Test:** `LogCompactorTest.abandonsUntrimmedSnapshotThatALostEndOfItsOwnLogFollows`.
- **Rerun:** All keys keep their values, before and after the next compaction.
- **Cost:** A pending compaction is repeated after a lost end of the snapshot log.
- **Regression:** The first fix also abandoned the snapshot after a restore whose last object preceded the trim, so superseded values returned until the next compaction. `ArchiveRestoreIT.restoresACompactedTopic` failed in one of three CI runs.
  A snapshot now stays if the compacted log has a later lost end too; `keepsUntrimmedSnapshotIfBothLogsHaveALaterLostEnd` tests that.
- **Double fault:** The snapshot then stayed wrongly if that log first assigned all its offsets again, and then lost its end before the next compaction. It now stays only if the log's entry at its end offset
  is at most 1 s newer than the compaction. A reassigned offset is newer by at least an upload and a cold start. A fingerprint would need no clock, but a new manifest format.
  `abandonsUntrimmedSnapshotIfItsLogHasAssignedItsOffsetsAgainBeforeALostEnd` fails without this. It costs one read, only while a pending snapshot precedes lost ends of both logs.
