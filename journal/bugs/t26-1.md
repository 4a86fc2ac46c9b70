# t26-1: After a restart of the last full member, no holder returned

- **Found by:** a model tester, in the fix of [t20-2](t20-2.md).
- **Symptom:** Two spares without the log stayed the only members, so older entries were unreadable.
- **Cause:** A full holder was recruited only if the chain could not commit.
- **Fix:** If no member has the whole log, one full holder that has it becomes a learner and joins.
- **Test:** `FullDiskRepairTest.readmitsFullHolderThatAloneHasWholeLog` failed without the fix.
- **Rerun:** Its script passed in one run.
- **Cost:** Appends get `DISK_FULL` again, as in t20-2.

## No replica has the whole log

- **Symptom:** If the spares had committed more than the holder could catch up on, older entries were unreadable, and neither a
  size nor an age limit freed the full disks.
- **Cause:** A head served only its own entries, and retention counted only those. A holder outside the chain also trimmed only after
  a confirmation by a member with complete deduplication state.
- **Fix:** If no other member serves, a head that cannot copy fetches the batches of each read from a holder, and verifies them like
  a copy (`ReadThroughLog`). Clients need no change. While the head is `SYNCING`, every holder applies the limits to its own entries.
  It proposes that offset once an active member has confirmed its history, which any active member now does.
- **Test:** `PartialReplicaScenarioTest` replaces the expected failure `readmitsFullHolderThatCannotCopyLaterEntries`. Its tests of
  reads, subscriptions and both limits failed without the fix.
- **Rerun:** A variant of the script, with appends while all holders were down, failed before the fix and passed after it.
- **Cost:** Such reads cross the network twice, two at a time for each log. A size limit applies to each part of the log, so the log
  can keep a multiple of it until one replica is whole.
