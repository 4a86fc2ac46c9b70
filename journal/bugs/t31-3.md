# t31-3: the preview of a size limit omitted a reader that lost entries

- **Found by:** A model tester, on real processes.
- **Symptom:** The preview named 2,588 entries and no reader. The limit trimmed 10,231, of which a reader had not read 4,231.
- **Cause:** The offset was estimated from the mean entry size, and older entries were smaller.
- **Fix:** The new request `FindSizeBoundary` asks a member, which uses the same search as retention.
- **Test:** `OperationsIT.previewsSizeLimitForEntriesOfDifferentSizes`. Seen to fail without the fix.
- **Rerun:** The preview names the reader and 4,200 unread entries, and 4,200 are trimmed.
- **Cost:** One request type. The preview needs `read` on the topic, or says that the amount is unknown. The deleted bytes are still estimated from the mean size.
