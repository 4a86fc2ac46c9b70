# witness-without-catalog: a restart of the controllers asked for an adoption

- **Found by:** A model's run of the simulator, seed 15078849.
- **Symptom:** One of four nodes was destroyed and declared lost. After the controllers had restarted, status asked for `controller adopt-node-state`. No check of the data had failed.
- **Cause:** A new node became a witness once the others had synced its registration, and lost power before it stored a catalog itself. It then
  counted like a node that has lost its catalog, so only half of the witnesses could confirm the table.
- **Fix:** A node without replicas joins only once it has synced a catalog. That only delays a join, which a slow leader could do before, so the
  witnesses' majorities still intersect. A node with replicas is exempt, because a log may need it although its disk is full.
- **Test:** `ControlPlaneScenarioTest.resumesWithoutAdoptionIfNewNodeHasStoredNoCatalog` and
  `TablePropagationTest.givesNewNodeNoReplicaUntilItHasSyncedCatalog` failed without the fix.
- **Rerun:** A new script, which makes the first write of the catalog fail, failed before the fix and passed after it.
- **Cost:** A join also waits for the new node's own sync, which runs beside those of the others. Not measured.
- **Unchanged:** Nodes that register before the first topic are witnesses at once. If half of them never store a catalog, a restart of
  the controllers needs the documented adoption: the table cannot show that they had none, and lost catalogs may have had later decisions.
