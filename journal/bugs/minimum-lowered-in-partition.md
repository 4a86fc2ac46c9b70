# minimum-lowered-in-partition (partly open): an adoption assigned offsets again after `min_chain_length` was lowered

- **Found by:** A model tester of 1.3.0 (tcore-5), on real processes.
- **Symptom:** Two of three nodes crashed, the operator set `min_chain_length` to 1, and the third acknowledged entries alone. It and the controllers lost their disks. The adoption left no gap, and those offsets were acknowledged again.
- **Cause:** The adoption compared the lost disks with the minimum in the remaining catalogs. Only the lost disks knew the lower one.
- **Fix:** If the table is lost and every remaining replica has restarted, one lost disk of a log gives it a gap (`Adoption.mayHaveRunBelowMinimum`). It hides no entry.
- **Test:** `OffsetReuseScenarioTest.leavesAGapIfOnlyTheLostDiskKnewALowerMinimumChainLength`.
- **Changed test:** `leavesNoGapInAnAdoptionThatGivesUpOneOfThreeDisks` cut the power of all nodes, which leaves the same disks as this bug. It now keeps the two nodes running. A second test has the power loss, and requires that no entry is given up. For the same reason, the head keeps running in `ReplacedDiskAdoptionTest.countsOnlyTheLostDisksOnWhichTheLogMayHaveRun`.
- **Cost:** An adoption after a power loss and the loss of one disk leaves a gap in that node's logs, at which native readers stop.
- **Open:** The other nodes were cut off and have kept running; the topic `checkpoints`; and an uncommitted entry that the shorter chain had replaced, which is served.
  The disks equal those after the plain loss of one node and the controllers. Closing the three cases would give that adoption a gap, lose all its checkpoints, and hide its last acknowledged entries.
  `leavesAGapIfRunningNodesHaveMissedALowerMinimumChainLength` is the expected failure.
- **Rejected, by reading:** Applying a lower minimum only once half of the nodes have stored it. An operator lowers it because they are down.
