# raft-unsynced-truncation: a power loss could make a truncated Raft segment count as damaged

- **Found by:** a model, from reading Ratis 3.3.1, and a model tester with a modelled power loss (t29-5). No real power loss has shown it.
- **Symptom:** A closed segment with entries beyond the last index in its name made the whole directory count as damaged.
- **Cause:** `SegmentedRaftLogWorker.TruncateLog` truncates and renames a segment without syncing it. The controller syncs only the directory,
  which need not make the new length durable. The entries never returned to the log.
- **Fix:** A start ends a closed segment at the index in its name.
- **Test:** `DamagedDirectoryTest.ignoresEntriesAfterLastIndexInNameOfClosedSegment` failed without the fix.
- **Rerun:** A new script that builds such a segment failed before the fix and passed after it.
- **Cost:** None.
