# A snapshot from before an accepted loss was applied after it (leads-1 of 1.2.0)

- **Found by:** a model tester.
- **Symptom:** A compacted log lost its end while a committed snapshot awaited its trim. The later trim removed a surviving value whose successor was lost, and offsets
  that had given `OFFSET_LOST` returned entries.
- **Cause:** Compactors and readers took the newest snapshot, whatever had happened to the entries from which it was made.
- **Fix:** `SnapshotLog.fetchValidState` returns to the previous snapshot if the newest awaits its trim and either ends in a gap of the log or has an entry of one. That also covers a lost range
  inside the log. Compactors, readers and `log clear-losses` use it, and the next compaction replaces the abandoned snapshot. The controllers refuse a trim that ends in a gap, which stops a compactor of 1.2.0.
- **A trap:** A lost end lowered the trim offset to the resume offset, so an applied snapshot would have looked like a pending one, and the new rule would have discarded all compacted keys.
  A compacted log now keeps its trim offset. An adoption can still lower it, so a snapshot whose predecessor has been trimmed always counts as applied.
- **A bug in the first fix:** It recognized the first snapshot by a start offset of 0. A second model tester re-created the topic, whose logs then start at 10^9: the snapshot counted as applied,
  the controllers refused its trim, and the log was never compacted again. The manifest in the snapshot's first page now shows whether it had a predecessor.
- **Test:** Three new tests of `LogCompactorTest`, of which the last guards against the trap, and `CompactedTopicTest.keepsTheTrimOffsetAndRefusesASnapshotInsideALostEnd`.
- **Cost:** While a trim is pending, each read of the snapshot also queries the log's range. A lost range whose entries the snapshot had all replaced is no longer reported after the trim; no key's value depends on it.
