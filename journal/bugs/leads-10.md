# leads-10: `savePosition` succeeds on a deleted log

- **Found by:** A model tester, on real processes.
- **Symptom:** The save succeeded, and a later load found no checkpoint.
- **Cause:** No request of such a save checked the cached log id.
- **Fix:** A save that has not read the log resolves its name at a node.
- **Test:** `CheckpointStoreTest.refusesToSaveAPositionForADeletedLog`. Seen to fail without the fix.
- **Rerun:** The scripts that showed it pass on the fixed build.
- **Cost:** One topic lookup for each write of `savePosition`.
