# guards-2

- Found by: a model tester.
- Symptom: Large checkpoint values ended each head in turn.
- Cause: A compaction step held 1,000 values of any size, and a listing held all.
- Fix: Compaction holds one page. A listing keeps only the values that it needs, up to an eighth of the heap.
- Test: LargeEntryIT.compactsCheckpointValuesThatExceedTheHeap, CheckpointStoreTest.boundsTheValuesThatAListingHolds.
- Script: It passes.
- Cost: Above that limit a listing fails with `OVERLOADED`, so one credential with large group registers can still fail the listing of Kafka groups.
