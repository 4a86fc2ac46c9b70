# replication-4

- Found by: a model tester.
- Symptom: Committed groups of small entries exhausted a head's heap.
- Cause: The ring of uncommitted entries never shrank.
- Fix: It shrinks at commits and ticks.
- Test: UncommittedEntriesTest.freesTheSlotsOfCommittedEntries.
- Script: It passes.
- Cost: It grows again for the next large group.
