# K1: A snapshot of all controllers assigned offsets again

- **Found by:** a model developer, and reproduced by a model tester.
- **Symptom:** Controllers from a block-level snapshot resumed a former chain, which acknowledged offset 100 a second time.
- **Cause:** A leader waited for the nodes only on a directory that it recognized as a copy. A snapshot leaves the same bytes as a
  power loss.
- **Fix:** A leader whose log no majority of running controllers vouches for marks its commands, until one commits. Applying such
  a command halts the table until every node has polled or is declared lost.
- **Test:** `RestoreTest.startsNoEpochFromSnapshotWhileNodesOfLaterChainAreDown`,
  `RestoreTest.resumesAfterPowerLossOnceDeadNodeIsDeclaredLost` and
  `ControlPlaneScenarioTest.assignsNoOffsetAgainAfterUnannouncedRollbackOfControllers` failed without the fix. So did
  seeds 683 and 1343, now that random runs also roll the controllers back. The mutation is `trust-restarted-controllers`.
- **Rerun:** Its script passed in one run, and in one with `--paused`.
- **Cost:** After most controllers, or a sole one, have restarted, all logs wait for at least 1 s, and for every node that is down
  until `node declare-lost`. A failover and a rolling restart of three or more controllers do not wait.
- **Since release 1.2.0:** only the logs with a member that is down wait; see [the design](../restart-with-dead-nodes.md).
- **Remaining assumption:** no intact node is declared lost, and most controllers are not resumed from a snapshot of memory.
