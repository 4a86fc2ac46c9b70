# snapshot-and-dead-recruit: a rollback that no running disk contradicts

- **Symptom:** The controllers and at least half of the nodes start from disk snapshots or are down, and so is a member that joined after the snapshots. The log assigns offsets again.
- **Analysis and options:** [restart-with-dead-nodes.md](../restart-with-dead-nodes.md).
- **Test:** `PartialResumptionTest.noticesRollbackOfAllRunningNodes`.
- **Fixed** in 1.3.0; see [rollback-of-all-running-nodes](rollback-of-all-running-nodes.md).
