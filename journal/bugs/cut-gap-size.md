# cut-gap-size: a gap batch that a segment starts in was not counted

- **Found by:** A model, from reading.
- **Symptom:** The log's size omitted that batch. An imported start offset alone does not cause it, but a discarded range that ends inside a gap does. Seen in a unit test.
- **Cause:** The measurement took both bounds of a segment for batch boundaries.
- **Fix:** It counts every batch that overlaps the segment.
- **Test:** `SizeAccountingTest.countsGapBatchThatContainsImportedStartOffset`. Seen to fail without the fix.
- **Rerun:** On real processes, a log had 350 bytes after a trim to the start of a gap and after one inside it, as did its new copy, also after a restart. That run is not known to discard a range inside the gap, so only the unit test shows the defect.
- **Cost:** None known.
