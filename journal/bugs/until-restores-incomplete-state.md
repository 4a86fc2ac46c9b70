# `restore --until` dropped checkpoints, or returned later values

- **Found by:** a model tester (leads-2, leads-3 and leads-7 of 1.2.0).
- **Symptom:** With a time before the archive's start or just after its expired part, checkpoints vanished, and a compacted topic had later values and lacked a key.
- **Cause:** The planner treated these logs like plain ones, where any prefix is valid. Their state also depends on the entries below the archive's start.
- **Fix:** Checkpoints need a restored object whose recorded trim offset reaches that start. A snapshot must reach the restored trim offset, and have its pages. Otherwise the restore is refused, and names `--without-checkpoints` or `--topic`.
- **Test:** `ArchiveRestoreTest.refusesATimeBeforeTheArchiveHasAllCheckpoints` and `refusesACompactedLogWithoutTheSnapshotAtItsStart`.
- **Cost:** A time inside the first complete object of `checkpoints` is refused too, because only its end is known to follow the copies.
