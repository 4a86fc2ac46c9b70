# storage-12

- Found by: a model tester.
- Symptom: A failed directory sync after a deletion was only logged.
- Cause: It counted as a failed deletion.
- Fix: It stops the store, also in a gradual deletion, which has no test.
- Test: UnreadableDataTest.stopsAfterFailedDirectorySyncOfDeletion.
- Script: It passes.
- Cost: None known. Speed was not measured.
