# storage-9

- Found by: a model tester.
- Symptom: `node dump --entries` failed on a gap batch.
- Cause: It read entries that a gap does not have.
- Fix: It skips gaps.
- Test: DumpCommandTest.
- Script: It passes.
- Cost: None known. Speed was not measured.
