# snapshot-loss-unreported (open): later readers are not told of a loss in a snapshot log

- **Symptom:** After `accept-data-loss` on `NAME~snapshot`, readers get `OFFSET_LOST` until the next compaction. Then the lost keys have an earlier value or none, and reads succeed. Other logs report a loss until it is trimmed.
- **Cause:** `SnapshotBuilder.copyPreviousSnapshot` copies the surviving records, and the snapshot format cannot state a lost range. The trim then removes the gap. A gap of the compacted log itself is closed in the same way.
- **Proposed fix:** A record kind for a lost range, from the offset after the last surviving record to the next one. Each compaction copies it, and `CompactedLogReader` answers `OFFSET_LOST` with that range.
  A compacted log is never trimmed, so an operator needs a command that removes the record once the keys are written again; otherwise every Kafka restore stops at it for ever.
- **Not attempted:** It changes the page format, the search, the log's reported gaps and the admin API.
- **Test:** `LogCompactorTest.reportsALostPageAfterTheNextCompaction` is expected to fail.
