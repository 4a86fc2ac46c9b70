# review-1

- Found by: a model tester.
- Symptom: A query with a long client id ended each member.
- Cause: Only appends had their client id checked.
- Fix: `RequestRules` requires 1 to 255 bytes.
- Test: ClientPortTest.refusesIdsOutsideTheirRange.
- Script: It passes.
- Cost: None.
