# t1-3: Full learners kept spares out of a chain

- **Found by:** a model tester.
- **Symptom:** The disks of the members and of the former members were full. Appends got `DISK_FULL` for the 40 s of the script, beside two empty nodes.
- **Cause:** A chain that cannot commit takes full holders as learners. They counted as the missing members, both when learners were chosen and when they joined.
- **Fix:** Outside a fenced epoch a full learner fills no vacancy, and learners with space join first.
- **Test:** `FullDiskRepairTest` failed without either part.
- **Rerun:** A new script failed before the fix and passed after it.
- **Cost:** None known.
