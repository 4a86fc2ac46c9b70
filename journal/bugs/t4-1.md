# t4-1: a backup of an earlier disk still replaced the current store

- **Found by:** A model tester, on real processes. It broke the fix of storage-4.
- **Symptom:** The current store, with 100 acknowledged entries, was abandoned.
- **Cause:** The empty replica of a waiting log counted as an earlier epoch, and logs that only one store had were ignored.
- **Fix:** A store wins only if it has every written log of the other, in at least the same epoch. Otherwise the start fails and names both.
- **Test:** `DirectoryIdentityTest.refusesBackupThatLacksALogOfTheCurrentStore`. Seen to fail without the fix.
- **Rerun:** The script passes.
- **Cost:** A backup with a log that has since left the node now stops the start, until its files are moved away.
