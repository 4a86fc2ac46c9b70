# K5: A node that joined after a controller backup was forgotten

- **Found by:** a model developer, and reproduced by a model tester.
- **Symptom:** Restored controllers resumed without it, and assigned its offsets again.
- **Cause:** Only nodes that had since lost their disks knew of it, and an empty disk counted as a confirmation of the table.
- **Fix:** A new directory, or a node that was declared lost, gets no role until half of the other nodes have synced a catalog
  that lists it. A halt ends by itself only if most nodes return with their directories and catalogs.
- **Test:** `TablePropagationTest.givesNewNodeNoReplicaUntilOthersHaveSyncedItsRegistration` and
  `countsNoEmptyDiskAsConfirmationOfOldTable` failed without the fix.
- **Rerun:** Its script passed in one run.
- **Cost:** A join waits for one sync and poll. While most nodes are down, a new node is used only after enough of them are
  declared lost. A cold start with half of the catalogs gone needs an adoption.
- **Remaining assumption:** most of the backup's nodes keep their catalogs, or the operator starts every node before the adoption.
