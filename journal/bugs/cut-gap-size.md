# cut-gap-size: a gap batch that a segment starts in was not counted

- **Found by:** A model, from reading.
- **Symptom:** The log's size omitted that batch. An imported start offset alone does not cause it, but a discarded range that ends inside a gap does. Seen in a unit test.
- **Cause:** The measurement took both bounds of a segment for batch boundaries.
- **Fix:** It counts every batch that overlaps the segment.
- **Test:** `SizeAccountingTest.countsGapBatchThatContainsImportedStartOffset`. Seen to fail without the fix.
- **Cost:** None known.
