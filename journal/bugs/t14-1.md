# t14-1: a backup from before a rollback replaced the current store

- **Found by:** A model tester, on real processes.
- **Symptom:** The node recovered from the extracted backup's checkpoint and deleted its own. `accept-data-loss` then offered to give up 100 acknowledged entries.
- **Cause:** Within one storage id the highest checkpoint number won, and a rollback lowers that number.
- **Fix:** `DivergedCheckpoints` also replays a lower checkpoint with data that the highest does not know. If it has a later epoch, the rule of t4-1 selects one or refuses the start. A backup that overwrites the current checkpoint, because it has the same number, still leaves damaged suffixes.
- **Test:** `DirectoryIdentityTest.keepsCurrentStoreBesideBackupFromBeforeRollback` and `refusesBackupFromBeforeRollbackThatIsAheadInOnlyOneLog`. Seen to fail without the fix.
- **Rerun:** The script passes.
- **Cost:** A start reads every checkpoint that is present, and fails if a read error hides one. An extracted backup with a log that has since left the node stops the start, until its checkpoint is moved away.
