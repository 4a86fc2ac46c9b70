# K9

- Found by: a model developer, and reproduced by a model tester.
- Symptom: Unused ids got `REQUEST_EXPIRED` after a lost range, or a trim by 1.0.0 (K13).
- Cause: All ids up to the highest one were stored as committed.
- Fix: They are a set of their own, and get `REQUEST_UNDECIDABLE`. No disk can tell whether they were used: histories with and without such an id leave the same bytes. The simulator allows `REQUEST_EXPIRED` only for a removed entry. Ids that format 2 already stored as committed stay so.
- Test: FormatCompatibilityTest, ClientIndexTest.
- Script: Both pass.
- Cost: One more index search for an id below the highest.
