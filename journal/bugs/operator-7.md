# operator-7

- Found by: a model tester.
- Symptom: The upgrade bound a directory to the first node id that opened it.
- Cause: The id was stored before the controllers checked it.
- Fix: It is stored with the first table that the node receives.
- Test: FormatCompatibilityTest.bindsVersion1DirectoryOnlyToConfirmedNodeId.
- Script: It passes.
- Cost: None known. Speed was not measured.
