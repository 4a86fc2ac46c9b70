# `archive resume` hid a backlog that was uploaded after the restore

- **Found by:** a model tester (archive-4 of 1.2.0).
- **Symptom:** The resumption succeeded, and `read --archive` fell from 100 entries to 50.
- **Cause:** The guard compared the timestamps of entries with the time of the restore, and a backlog is older.
- **Fix:** The restore hashes the name of each history's last object before it plans, and the topic's `archiveId` keeps the hash. `resume` is refused if it differs and a log lacks archived offsets. Comparing only the ends was rejected: `--until` and snapshots end earlier on purpose, so operators would pass the override by habit.
- **Test:** `ArchiveRestoreIT.refusesToResumeAfterTheFormerClusterHasUploadedItsBacklog`, `ArchiveRestoreTest.changesTheHashOfTheEndsOnlyWithANewObject`.
- **Cost:** One listing for each history, and the option `--hide-later-uploads`. A cluster that 1.2.0 restored with `--until`, and that 1.3.0 resumes, needs that option.
