# t34-1: A copy of a log without a whole replica filled the members' disks

- **Found by:** a model tester, in the fix of [t26-1](t26-1.md).
- **Symptom:** Full holders had the start of a log, and two members the rest. After a trim, both members started a copy that did not
  fit, and another topic on their nodes got `DISK_FULL`.
- **Cause:** The log's size was that of its largest part, so the estimate of a copy was too low by the member's own part.
- **Fix:** If no replica holds every retained offset, the size counts each offset once, at the mean entry size of one of its holders.
- **Test:** `PartialReplicaScenarioTest.estimatesLogSizeAsSumOfDisjointParts` failed without the fix.
- **Rerun:** Its script passed in one run.
- **Cost:** None measured. The size is inexact where parts overlap and their entries differ in size; see [t38-1](t38-1.md).
- **Related:** Status could advise only "start or add a node" although free space on a holder also ends the state. It now names those
  holders. `FullDiskRepairTest.advisesFreeingSpaceOnFullHolderOfShortChain` failed without that.
