# reports-2: `checkpoints` is created with one replica

- **Found by:** A model tester, on real processes.
- **Symptom:** `checkpoints` was created with one replica.
- **Cause:** The default counted the nodes registered so far.
- **Fix:** A cluster with fewer than three nodes and no topic has no default.
- **Test:** `KafkaIT.hasNoDefaultReplicationFactorWhileTheClusterMayBeStarting`. Seen to fail without the fix.
- **Rerun:** The scripts that showed it pass on the fixed build.
- **Cost:** The first topic of a cluster with fewer than three nodes needs an explicit replication factor.
