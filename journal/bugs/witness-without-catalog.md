# witness-without-catalog: a restart of the controllers asked for an adoption (open)

- **Found by:** A model's run of the simulator, seed 15078849. It was not run on real processes.
- **Symptom:** One of four nodes was destroyed and declared lost. After the controllers had restarted, status asked for `controller adopt-node-state`. No check of the data had failed.
- **Cause:** From the trace: another node counted as a witness, but had no catalog after its power losses. So only half of the witnesses could confirm the table. The simulator's check allows an adoption only if half have lost a catalog.
- **Not tried:** Counting a node as a witness only once it has synced a catalog itself. If that is unsound, the check is too strict.
- **Test:** `SimulationTest.resumesWithoutAdoptionIfANewNodeHasNoCatalog`, an expected failure that replays the seed.
