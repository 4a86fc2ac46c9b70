# storage-1

- Found by: a model tester.
- Symptom: A read outage of 70 s deleted the ids of trimmed entries, and a retry was stored twice.
- Cause: A read error became a checksum mismatch.
- Fix: An unreadable run is kept. Lookups are undetermined and go to other holders, exports are unavailable, and merges retry.
- Test: UnreadableDataTest.keepsIdsOfTrimmedEntriesThroughLongReadOutage.
- Script: It passes.
- Cost: If both copies stay unreadable, an operator must move them away.
