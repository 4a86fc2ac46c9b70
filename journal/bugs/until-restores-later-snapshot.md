# `restore --until` took a snapshot that was made after the time

- **Found by:** a model tester of the fixes for 1.3.0.
- **Symptom:** After a mistaken age limit on a `compact,delete` topic, a restore to the time before had 1 of 20 keys once it compacted.
- **Cause:** A snapshot counted if its end offset was within the restored log. An age limit removes keys without any new entry.
- **Fix:** The snapshot's compaction must have begun before the time. A topic without an age limit may take a later one if the restored trim offset needs it.
- **Test:** `ArchiveRestoreTest.restoresNoSnapshotThatWasMadeAfterTheTime`.
- **Cost:** A `compact,delete` topic is refused if a restored object was uploaded after a later compaction. An earlier time works then.
