# K3: Two old disks outvoted the intact member

- **Found by:** a model developer, and reproduced by a model tester.
- **Symptom:** Two members restarted on old disks while the third was down. The log resumed without 50 acknowledged entries, and
  truncated the third member.
- **Cause:** `CoverageRule` let two restarted disks cover an epoch.
- **Fix:** Without a member that has kept running, every member must report, be declared lost, or return with an empty directory.
- **Test:** `RecoveryTest.waitsForIntactMemberBehindTwoOldDisks` and
  `SurvivorScenarioTest.waitsForTheIntactMemberWhenTwoReturnWithOldDisks` failed without the fix. The mutation is
  `trust-two-restarted-disks`.
- **Rerun:** Its script passed in one run, and in one with `--power-loss`.
- **Cost:** If all members of a chain restart and one stays down, the log waits for it or for `node declare-lost`. A failover and
  a rolling restart do not wait.
- **Remaining assumption:** one member's disk has all its synced writes, and is neither declared lost nor replaced by an empty
  directory. If the sole survivor is old, no disk has the later entries, and the remaining disks equal those of a run without
  them.
  `SurvivorScenarioTest.assignsNoOffsetAgainWhenTheOnlyRemainingDiskIsOld` is an expected failure.
