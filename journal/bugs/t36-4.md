# t36-4: On empty controllers, `--trust-nodes` for all nodes applied another history's deletion

- **Found by:** a model tester, in the fix of [t33-1](t33-1.md).
- **Symptom:** After a restore and a later loss of all controller disks, two refusals advised `--trust-nodes`. With every node trusted, the adoption deleted a live topic, as its preview said.
- **Cause:** `ForkDetector` overrode trust only if some node agreed with the table.
- **Fix:** An adoption is refused, whoever is trusted, if the newest catalog deletes a topic that a node of another history still lists.
- **Test:** `RestoreTest.refusesTwoTrustedHistoriesOnEmptyControllers` failed without the fix.
- **Rerun:** Its script passed in one run.
- **Cost:** The nodes of one history must be stopped and declared lost.
