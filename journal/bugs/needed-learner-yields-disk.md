# In a disk overload, a log that could not commit never got its replacement

- **Found by:** a model tester, in an unreleased build. The [pausing standbys](../overloaded-disks.md) caused it.
- **Symptom:** A member of a chain with `min_chain_length == chain_length` crashed while all disks were saturated. The log stayed `WAITING` with two learners until the load ended.
- **Cause:** A node took every learner of a chain of full length for a standby. A chain that cannot shrink keeps its failed members listed.
- **Fix:** The leader sets `RepairOrders.needsLearners` while the log is fenced or below its minimum, and a learner has a backlog. That also covers full disks, missing sites and partitions between members. No standby pauses before the finalization.
- **Rejected:** The learner's own suspicions, which miss those three cases.
- **Test:** `DiskOverloadScenarioTest.replacesCrashedMemberOfChainThatCannotShrinkDuringTheOverload`; it failed before.
- **Cost:** Two commands for such a repair.
