# history-4, leads-12, tools-9: an adoption missed what had happened to the archive

- **Found by:** model testers, on real processes.
- **Symptom:** After `--from-backup`, a log started at expired objects and its readers waited, and a newer archived topic was omitted silently. After `restore --until`, an adoption brought back the checkpoints that the restore had left out.
- **Cause:** The search looked only for a later end, only in the catalog's topics, and only a gap hid entries from it.
- **Fix:** The search reports the expiry marker, which raises the table's offsets (cluster version 5). The command names the topics that only the archive has, and `archive restore --topic` adds one to a restored cluster that has never used its name or log ids. An end that an earlier restore left out counts as none.
- **Test:** `ArchiveAdoptionScenarioTest.learnsOfAnExpiryAfterTheBackup`, and `restoresAnArchivedTopicThatTheBackupLacks` and `takesNoArchivedCheckpointThatARestoreHasLeftOut` of `BackupOffsetsTest`.
- **Cost:** One more listing in each search.
