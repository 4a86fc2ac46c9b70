# A pause, a restart or a maintenance copied a whole log to another node

- **Ids:** core-2 and core-3 of 1.2.0. **Found by:** a model tester.
- **Symptom:** with three racks, a member's swap with the standby started a full copy within a second. With an idle node, a restart in maintenance started one for a new standby.
- **Cause:** each planner had its own rule for a holder outside the chain. `Balancer` and `DeletionPlanner` knew only sites. `StandbyPlanner` neither chose nor awaited a running node in maintenance, and all three ignored its duration.
- **Fix:** `HolderWait`, and a node in maintenance resumes as a standby. See [the decision](../holder-wait.md).
- **Test:** `ReturningHolderTest`; 12 of its 17 cases failed before.
- **Cost:** two members share a rack or host for up to 5 minutes while the holder is down, or for its whole maintenance. A log lacks a standby for as long. Such a holder's replica is deleted after 30 minutes instead of one.
