# storage-5

- Found by: a model tester.
- Symptom: A member with a full disk never trimmed, so its chain stayed short.
- Cause: Only a replica with a role trimmed.
- Fix: A replica outside the chain trims once an active member confirms its history.
- Test: TrimScenarioTest.trimsFormerMemberWhoseDiskIsFull.
- Script: It passes.
- Cost: None known. Speed was not measured.
