# leads-4

- Found by: a model tester.
- Symptom: A rebuild of 1.0.0 files served a truncated entry.
- Cause: The commit record of another log counted as evidence for a marker.
- Fix: The log ids must match.
- Test: HistoryEvidenceTest.
- Script: It passes.
- Cost: None known. Speed was not measured.
