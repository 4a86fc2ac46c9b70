# storage-3

- Found by: a model tester.
- Symptom: Retention by size trimmed acknowledged entries for ones that never committed.
- Cause: It counted uncommitted bytes.
- Fix: Only committed bytes count.
- Test: SizeAccountingTest.excludesUncommittedBytesFromSizeBoundary.
- Script: It passes.
- Cost: None known. Speed was not measured.
