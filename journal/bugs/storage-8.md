# storage-8

- Found by: a model tester.
- Symptom: A read error in a directory listing ended the node.
- Cause: It counted as a failed write, as did a failed query of the free space.
- Fix: Both are repeated later.
- Test: UnreadableDataTest.continuesAfterReadErrorOfDirectory.
- Script: It passes.
- Cost: None known. Speed was not measured.
