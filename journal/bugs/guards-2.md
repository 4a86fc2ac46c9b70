# guards-2

- Found by: a model tester.
- Symptom: Large checkpoint values ended each head in turn. After a first fix, they still failed the listing of all Kafka groups.
- Cause: A compaction step held 1,000 values of any size, and a listing held all.
- Fix: Compaction holds one page. A listing keeps a bounded summary of each group, and metadata only for the groups whose offsets were requested. A new coordinator restores at most 16 MiB of groups that no member has asked for, smallest first.
- Test: LargeEntryIT.compactsCheckpointValuesThatExceedTheHeap, CheckpointStoreTest.boundsTheValuesThatAListingHolds, CheckpointListingIT.listsGroupsWhoseMembershipsExceedTheHeap and listsOffsetsBesideLargeMetadataOfOtherGroups.
- Script: It passes.
- Cost: A listing fails with `OVERLOADED` above one register for each KiB of heap, or if the requested metadata exceeds an eighth of the heap. That also fails the requests that share its scan. A group that waits to be restored is described as `COORDINATOR_LOAD_IN_PROGRESS`. A group's protocol type has at most 255 characters.
