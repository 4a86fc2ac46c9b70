# t33-1: The advised `--trust-nodes` deleted a restored topic

- **Found by:** a model tester, in the fix of [t31-4](t31-4.md).
- **Symptom:** A node of the undone history returned during a restart of the cluster. The refusal advised `--trust-nodes`, which applied its deletion.
- **Cause:** The check for a history that the cluster has left ran after those with that advice, and skipped trusted nodes.
- **Fix:** It runs first, for all nodes. The preview also no longer claims that most catalogs are lost when only that node is gone.
- **Test:** `RestoreTest.refusesTrustedNodeWithUnknownLeaderAndDeletionThatRestoreHasUndone` failed without the fix.
- **Rerun:** Its script passed in one run.
- **Cost:** A minority with such a history cannot be adopted beside the others.
