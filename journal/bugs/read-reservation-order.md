# read-reservation-order: disk reads allocated their buffers before they reserved the memory

- **Found by:** An intermittent failure of `LargeEntryIT.answersConcurrentLookupsOfLargestEntries`. The fix of storage-7 was incomplete.
- **Symptom:** A node with a heap of 128 MiB ran out of memory during lookups of 8 MiB entries. Its heap dump held seven buffers of reader threads, although the budget admits one.
- **Cause:** `BatchRecordReader.addBatch` allocated the buffer, and the thread then waited for its permits.
- **Fix:** The read allocates it.
- **Test:** `BatchRecordReaderTest`. Seen to fail without the fix.
- **Rerun:** Four such clusters on four cores, with 30 s of lookups: one node exited before, and none after. The median heap use after a collection fell from 71-84 to 53-56 MiB, and the degenerated collections from 81-175 to 17-27.
- **Cost:** None known.
