# K2: A lifted retention limit trimmed after a restore

- **Found by:** a model developer, and reproduced by a model tester.
- **Symptom:** Restored controllers applied a limit whose removal no node had stored.
- **Cause:** `set-retention` returned before any node had synced the catalog.
- **Fix:** Polls carry the synced table version. A raised or removed limit is confirmed only when half of the nodes have synced
  it, so one of them contradicts a restored table (see K5).
- **Test:** `TablePropagationTest.confirmsLiftedLimitOnlyAfterNodesHaveSyncedIt` failed without the fix.
- **Rerun:** Its script passed in one run of each of its three variants.
- **Cost:** While most nodes are down the command fails, although the new limit is in force.
