# t26-1: After a restart of the last full member, no holder returned (partly open)

- **Found by:** a model tester, in the fix of [t20-2](t20-2.md).
- **Symptom:** Two spares without the log stayed the only members, so older entries were unreadable.
- **Cause:** A full holder was recruited only if the chain could not commit.
- **Fix:** If no member has the whole log, one full holder that has it becomes a learner and joins.
- **Test:** `FullDiskRepairTest.readmitsFullHolderThatAloneHasWholeLog` failed without the fix.
- **Rerun:** Its script passed in one run.
- **Cost:** Appends get `DISK_FULL` again, as in t20-2.
- **Open:** If the spares have meanwhile committed more than the holder can catch up on, no replica has the whole log. Older entries
  are then unreadable until one has space to copy the rest. Reads from several partial replicas would need a change of the client
  protocol. `readmitsFullHolderThatCannotCopyLaterEntries` is expected to fail.
