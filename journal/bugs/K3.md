# K3: Two old disks outvoted the intact member

The reuse is fixed. A log that relies on one restarted disk waits (`CoverageRule.OneRestartedDisk`) for `log resume` or for the
[gap](../offset-reservations.md) of `accept-data-loss`. The proof below still holds for the entries, and shows why the controllers cannot choose.
The mutation is `trust-only-remaining-disk`.

## Up to release 1.1.0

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
- **Proof:** An acknowledgement waits only for the members' disks. Take a run in which an entry is acknowledged, no poll reports it, and
  the last disk returns to its state before that entry. Every remaining disk, the controllers' included, then equals that of a run in
  which the entry was never sent. The log must resume at that offset in the second run, because offsets have no gaps.
- **What limits it:** The log waits if the disk ends below the commit offset that the controllers record each second. With two or more
  members, one restarted disk is trusted only after `node declare-lost`, whose preview names this loss. A sole member's file-by-file image is
  refused in a running cluster, unless it overwrites the original files; see [t1-1](t1-1.md) and [t34-3](t34-3.md).
- **Alternatives:** A synced record outside the chain before each acknowledgement is one more member, and the proof then applies to its disk.
  Offsets that the controllers reserve in advance bound the loss, but do not show it: every power loss would end in a gap.
  Clients' acknowledgements are no evidence, because those clients may have ended.
