# t20-2: Spares without the log replaced all members with full disks (also t20-3, t22-1 and t22-2)

- **Found by:** two model testers.
- **Symptom:** No older entry was readable during the copy, or at all if the log did not fit on the spares. A lower size limit then
  trimmed nothing.
- **Cause:** A full member left as soon as the chain was long enough. Only members serve reads, and retention by size counts the head's
  entries.
- **Fix:** While no writable member has the whole log, one full member that has it stays. It remains head, and takes over from a head
  without space for the log.
- **Test:** `FullDiskRepairTest.keepsFullMemberAsHeadUntilSpareHasCopiedLog` failed without the fix.
- **Rerun:** The scripts of t20-2, also with a chain of one, and t22-1 passed in one run each. That of t22-2 failed before the fix and
  passed after it, with a setup that ends at the first refused append.
- **Cost:** Appends get `DISK_FULL` until space is freed or a spare has copied the log. They went on before.
