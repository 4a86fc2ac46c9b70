# repaired-archive-object (open): a request is read twice after its damaged object is repaired

- **Found by:** a model developer, by reading.
- **Symptom:** No replica has the ids of trimmed entries, and their object is damaged. `accept-data-loss` gives the ids up, a retry is appended again, and the object is restored from a backup of the store.
  The archive then has the request at two offsets.
- **Cause:** `DataLossAcceptance.acceptRanges` records lost ids only for offsets that no archive serves. The controllers know that a replica lacks some ids below its start offset, but not which.
- **Rejected:** Recording all trimmed offsets hides every intact object from the readers, which is worse than the duplicate.
- **Fix, not built:** The replica gets the offsets from `ArchivedIds.corruptRanges`. Add them to `ReplicaReport`, and pass them to `LogEditor.recordLostIds`.
  The next history then has a gap there, as for any other lost ids. It changes the wire format and the history id, so it needs the simulator's archive seeds.
- **Extent:** The first test did not reproduce it. A retry below its client's highest known id was not acknowledged, and an intact id summary made the loss unnecessary.
  So the request must be above the client's other ids, and no summary may cover the object.
- **Test:** `ArchivedRequestIdScenarioTest.readsARequestOnceAfterItsObjectIsRepaired` is expected to fail.
