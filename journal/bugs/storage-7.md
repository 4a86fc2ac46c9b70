# storage-7

- Found by: a model tester.
- Symptom: Lookups of 8 MiB entries exhausted the heap of up to all members.
- Cause: Each disk read counted as 1 MiB, and a holder copied the entry into every reply.
- Fix: A read reserves its real size. A holder sends only entries that can equal the append. The first version counted their extensions, and so refused a retry without a producer id; a model tester found that.
- Test: LargeEntryIT.answersConcurrentLookupsOfLargestEntries, ThreadedExecutorTest.countsLargeResultsInBytes, SyncingHeadScenarioTest.transfersNoEntryThatTheLookupDoesNotCompare and acknowledgesRetryThatLacksTheProducerIdOfTheStoredEntry.
- Script: It passes.
- Cost: Fewer concurrent reads of large entries on a small heap.
