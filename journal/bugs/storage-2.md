# storage-2

- Found by: a model tester.
- Symptom: Retention by size trimmed inside its limit, and a trim of large entries freed nothing (storage-6).
- Cause: The size of a cut segment was estimated from its entry count. Recovery also cut segments at empty ranges.
- Fix: Estimates are marked and replaced from the index. Retention waits for exact sizes.
- Test: SizeAccountingTest.
- Script: Both pass.
- Cost: An index read for each cut segment, also after a start.
