# replication-4

Found by a model tester. The ring of uncommitted entries never shrank, and exhausted the heap.

**Fix:** It shrinks at commits and ticks.

**Test:** `UncommittedEntriesTest`. No test was run without the fix. The reproduction script passed in one run on real processes.
