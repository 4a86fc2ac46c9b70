# One missing archive object stopped a group in all partitions, and `checkpoint list` (leads-4 of 1.2.0)

- **Found by:** A model tester, on real processes of 1.2.0.
- **Symptom:** The group got no record and no error, and the listing printed no reader.
- **Cause:** The verification of one offset failed with `ARCHIVE_CORRUPT`, which failed the whole OffsetFetch or listing.
- **Fix:** A group gets that offset as it would after a trim, and its next commit replaces it. The listing shows it as `UNVERIFIABLE`. A native reader's load still fails.
- **Test:** `KafkaOffsetResetIT.returnsAnOffsetWhosePreviousRecordTheArchiveHasLost`.
- **Cost:** None known.
