# t34-2: Free disk space ended the reads of older entries

- **Found by:** a model tester, in the fix of [t26-1](t26-1.md).
- **Symptom:** The head served older entries from holders outside the chain. Once the members had space to copy them, those entries
  were unreadable until the copy reached them.
- **Cause:** `ReadThroughLog` fetched only for a head with a full disk or a restricted copy.
- **Fix:** It fetches missing entries whenever no other member serves.
- **Test:** `PartialReplicaScenarioTest.answersReadsWhileMembersCopyIntoFreedSpace` failed without the fix.
- **Rerun:** Its script passed in one run.
- **Cost:** Such reads use the holders' disks and links beside the copy, and the copy limit does not count them.
