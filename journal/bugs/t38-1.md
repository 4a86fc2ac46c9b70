# t38-1: The size of a log without a whole replica was too low during a copy

- **Found by:** a model tester, in the fix of [t34-1](t34-1.md).
- **Symptom:** The holders had many small entries and then large ones. Once the members had copied the small ones, the log's size fell
  from 633 to 513 MB. When their free space then shrank, the copy continued and filled their disks. With equal entries it stopped.
  Status also showed 1.1 MB left to copy, instead of about 465 MB.
- **Cause:** `ChainView.estimateUnionBytes` counts uncopied offsets at the holder's mean entry size. The result is never below the largest part.
- **Why it is open:** Reports have no byte counts for ranges, and it was found too late to add them. No fix was attempted in code. Counting
  each holder in full would count copied entries twice, and could stop a copy that fits.
- **Test:** `PartialReplicaScenarioTest.keepsLogSizeAfterMembersHaveCopiedSmallEntries` is expected to fail.

## Closed in 1.2.0

- **Fix:** A range query lists the sender's missing ranges, and each holder answers with its mean entry size in them. The log's size is at least a copying member's stored and remaining bytes.
- **Test:** The same test. The estimate is exact for whole segments, and proportional within one.
