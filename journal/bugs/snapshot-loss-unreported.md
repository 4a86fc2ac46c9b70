# snapshot-loss-unreported: later readers were not told of a loss in a compacted topic

- **Symptom:** After `accept-data-loss` on `NAME~snapshot`, readers got `OFFSET_LOST` until the next compaction. Then the lost keys had an earlier value or none, and reads succeeded. A gap of the compacted log itself was closed in the same way.
- **Cause:** The snapshot format could not state a lost range, and the trim removed the gap.
- **Fix:** `SnapshotRecord.Loss`, which each compaction copies, and at which `CompactedLogReader` fails as a log does. It has the append time of the next record, so searches by time find it and the age limit removes it.
  `SnapshotSalvage` derives it from missing pages: from the last surviving record to the next one, unless a manifest proves that the snapshot had ended.
  That range can include offsets that compaction had already removed; no surviving page can tell.
- **Clearing:** A compacted log is never trimmed by hand, so `log clear-losses` appends a page whose manifest voids the loss records. It takes effect at once, and deduplication orders it with the compactors.
  If that page is lost, the reports return. A gap in the log now causes a compaction, because otherwise a quiet topic could never be cleared.
- **Rejected:**
  - The ranges in the manifest. Every page repeats it, so the list needs a bound, and merged ranges would hide surviving entries.
  - A flag in the controllers' table. It needs a new request and state, and a restore of the table could apply it to another loss.
- **Kafka:** A fetch passes a lost end by the gaps in the log's range, which lists none inside the snapshot. It would have retried for ever, so it now continues after the failed read.
- **Tests:** `LogCompactorTest` checks that every offset is either read or reported, over 300 rounds with random losses of pages. `CompactionScenarioTest` does so with competing compactors, and catches the mutation `forget-lost-pages`. `CompactionIT` runs both kinds of loss through a Kafka consumer, the command line and HTTP.
