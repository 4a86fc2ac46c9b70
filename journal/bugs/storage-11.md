# storage-11

- Found by: a model tester.
- Symptom: A member that joined after a trim refused searches by time (also history-2).
- Cause: Nothing gave it the bound of the trimmed timestamps.
- Fix: It asks the members, and answers `NOT_SERVING` for up to 10 s meanwhile.
- Test: TrimScenarioTest.describesLastTrimmedEntryOnMemberThatJoinedAfterTrim.
- Script: Both pass.
- Cost: A replica without the fingerprint queries the members once a minute.
