# K4: A restored copy's controller replaced the original table

- **Found by:** a model tester.
- **Symptom:** One directory of a drill won the election, and the originals executed its `topic delete`.
- **Cause:** The startup filter compared only the last term and index.
- **Fix:** Status replies carry a `CommitHistory`, and controllers whose histories contradict each other refuse each other. This
  needs an original that has stored a commit since the backup; directories of earlier releases have no history.
- **Test:** `RestoredCopyTest.refusesDirectoryOfCopyThatHasCommittedOtherEntries` failed without the fix.
- **Rerun:** Its script passed in one run.
- **Cost:** One synced write of at most 16 KiB each second. Of three controllers, none leads until the copy is removed.
