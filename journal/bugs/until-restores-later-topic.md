# `restore --until` took a topic that was created later

- **Found by:** a model tester (archive-8 and reports-2 of 1.2.0).
- **Symptom:** After a deletion and a re-creation, a restore to the time before succeeded with no entry.
- **Cause:** The newest topic of a name, and its newest settings, were taken whatever the time.
- **Fix:** `RestoreSource` takes the newest topic whose oldest settings or first entry precede the time, with the settings of that time. The preview lists the ids, and `--topic-id` chooses.
- **Test:** `ArchiveRestoreTest.selectsTheTopicAndTheSettingsOfTheRestoredTime`.
- **Cost:** With `--until`, one listing of each topic's settings.
