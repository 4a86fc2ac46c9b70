# t36-4: On empty controllers, `--trust-nodes` for all nodes merges two histories (open)

- **Found by:** a model tester, in the fix of [t33-1](t33-1.md).
- **Symptom:** After a restore and a later loss of all controller disks, two refusals advised `--trust-nodes`. With every node trusted, the adoption deleted a live topic, as its preview said.
- **Cause:** `ForkDetector` overrides trust only if some node agrees with the table.
- **Not tried:** Refusing contradictory lineages among trusted nodes. It was found too late for a tested fix.
- **Test:** `RestoreTest.refusesTwoTrustedHistoriesOnEmptyControllers` is expected to fail.
