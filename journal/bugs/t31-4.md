# t31-4: A node from before a restore halted the cluster, and the adoption deleted a live topic

- **Found by:** a model tester.
- **Symptom:** A restore of all directories undid a topic's deletion. One node with that deletion returned, and the advised adoption applied it again.
- **Cause:** Its table version counted as newer, although the restored table had continued on its own. Only an unknown leader counted as another history.
- **Fix:** After a halt has ended, such a node exits if it is lost or unlisted. An adoption refuses nodes whose history the table and a node with replicas have left, unless they are the majority.
- **Test:** `RestoreTest.rejectsLostNodeWithDeletionThatRestoreHasUndone` and `refusesAdoptionOfDeletionThatRestoreHasUndone` failed without the fix.
- **Rerun:** Its script passed in one run.
- **Cost:** A topic that only such a node holds is no longer adopted. `node dump` saves its entries.
