# Previews and the status page took offsets for entries

- **Ids:** upgrade-8 and status-page-3 of 1.2.0. **Found by:** model testers.
- **Symptom:** `topic set-retention` reported 32,351,657,886,000 entries and 0 B to delete for a log with a gap. An empty re-created topic seemed to hold a billion entries, and to have had its predecessor's failures.
- **Cause:** `CheckpointEffects` subtracted offsets. The page showed only the commit offset, and listed failures by name.
- **Fix:** previews count with the log's `LogRange`, from its start. The page shows the start offset and marks the changes of deleted topics. `latest --help` no longer calls the offset a count.
- **Tests:** `OffsetGapIT.deliversEveryNewEntryAfterALostEnd`, `StatusPageTest.showsStartOffsetAndMarksFailuresOfDeletedTopic`.
- **Cost:** a preview sends one more request for each affected log.
- **Remains:** a log reports no gaps below its start. The lag and the trimmed count of a checkpoint that a trim has overtaken therefore include such a gap.
