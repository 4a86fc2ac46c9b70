# An adoption counted a standby as a member

- **Found by:** A model tester of 1.3.0 (tcore-3 and tcore-4), on real processes.
- **Symptom:** After an adoption, an offset that a lost chain had acknowledged was read with another entry, and the preview named none.
- **Cause:** An entry counted as confirmed if as many replicas held it as the chain has members. A standby that cannot reach the tail follows the head, so head, middle and standby were three without the tail. A `chain_length` that was lowered later, or a chain that is longer during a move, has the same effect.
- **Fix:** The replicas alone confirm an entry only if all of them hold it, and no disk that the catalog names as a possible member is missing. Commit offsets and the controllers' table confirm entries as before.
- **Rejected, by reading:** Letting a learner take no uncommitted entry from the head. A chain that cannot commit needs such learners to become members, and the disks of 1.2.0 already have those entries.
- **Test:** `UnconfirmedEntryScenarioTest.hidesTheEntryThatAStandbyHasInsteadOfTheLostTail` and `hidesTheEntryThatAStandbyHasInsteadOfTheTailOfABackup`.
- **Regression:** A model tester (tfixcore-2) showed that the replica of a former member then hid entries that all members had. A replica without the last marker no longer counts if the catalog does not name it (`keepsTheLastEntryOfABackupWhoseCatalogOmitsAFormerMember`).
  Ignoring it also if it lacks a committed entry was built and removed: a tail from an older backup looks the same, and the bug returned (`hidesTheEntryOfAStandbyIfTheTailIsFromAnOlderBackup`).
  So it still counts if a standby has replaced it, which needs no new catalog; that is an expected failure. Not closed, by reading: such an old tail, together with another node's image that is later than the tail's removal. Below cluster version 5 the catalog names no members, so any lost disk may have been one.
- **Cost:** An adoption after a crash can name and hide the last second of entries also if all members have them: if enough other disks are lost, or if a backup has a replica that lags. This widens `last-entries-of-sole-survivor`.
