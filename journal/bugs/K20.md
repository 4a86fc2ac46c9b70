# K20: Two recovery commands needed a new node

- **Found by:** a model developer, and reproduced by a model tester.
- **Symptom:** No node relayed an adoption if all ran on rebuilt directories. `accept-data-loss` demanded a new node if every running one was `DIVERGED`.
- **Cause:** Clients use no node without a cluster id. Status did not name the deletion that frees a node.
- **Fix:** A halted leader sends its cluster id, which a node with replicas and no id of its own uses in handshakes and does not store.
  Status and the refusal name `node dump` and `log delete-replica`.
- **Test:** `DataDirectoryTest.resumesOnNodeWhoseDivergedReplicaWasDeleted` and `ShortChainScenarioTest.announcesIdOfHaltedControllersOnDirectoryWithoutClusterId` failed without the fix.
- **Rerun:** The adoption script passed. The other requires that `accept-data-loss` works at once, and still fails. A copy that follows status and then appends passed.
- **Limit:** A log does not resume from a diverged replica, because that would undo an accepted loss. Its entries survive only in the dump.
