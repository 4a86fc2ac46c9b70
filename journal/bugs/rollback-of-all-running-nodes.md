# known-1: a rollback of all running nodes reused the offsets of an intact member

- **Found by:** a model tester, on real processes. It was listed as `snapshot-and-dead-recruit`; 1.1.0 was safe.
- **Symptom:** The controllers and most nodes returned to disk snapshots while a later member was down. The log resumed and acknowledged 10 offsets twice.
- **Cause:** The halt ended once most nodes had polled with a catalog. A restarted node's catalog can be as old as the table.
- **Fix:** Without every node, the halt ends by itself only if most nodes are the processes that the table names (`RollbackSigns`). Otherwise it lasts until the others poll, or until `log resume --all`, which a halted leader now accepts.
- **Rejected:** Ending the halt and freezing each log. The verdict would need a new field, because every process looks current after its registration, and a new topic could still reuse the name of a lost one. A halt registers nothing, so its evidence stays.
- **Test:** `PartialResumptionTest.noticesRollbackOfAllRunningNodes`, formerly an expected failure, and `adoptsEntriesOfRecruitThatReturnsAfterRollbackOfAllOtherNodes`.
- **Cost:** One command after a power loss in which any node stays down.
