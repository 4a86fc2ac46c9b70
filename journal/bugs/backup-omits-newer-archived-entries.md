# An adopted backup omitted archived entries without a word

- **Found by:** a model tester, on real processes, in an unreleased build.
- **Symptom:** After `adopt-node-state --from-backup`, the archived entries of a topic were missing if it had been (a) created again, or (b) given its archive, after the backup. The command's list of omitted topics named neither.
- **Cause:** `OmittedTopics` compared only names. `ArchiveRestore` also refused the name of a deleted topic, so no command could add the newer one.
- **Fix:** The list compares log ids and archive settings. A restored cluster accepts a topic that follows a deleted one of its name, under the rules of a creation: every node has the deletion, and new offsets lie above the deleted topic's.
- **Tests:** `OmittedTopicsTest`, and `BackupOffsetsTest.restoresATopicThatWasCreatedAgainAfterTheBackup`, which failed before. On real processes, the advised commands returned all entries of (a), with their request ids.
- **Open:** (b) is the known issue `archive-newer-than-backup`, with an expected failure in `BackupOffsetsTest`. If no topic of the backup has the URL, no disk can name it. Otherwise the command line could send the archive's settings with the adoption. That needs the URLs before the adoption, and a recovery across the offsets between the backup's end and the archive's start. It was not built.
  A second tester showed (b) with the same URL, set again after `none` and a trim. The list now names that too.
- **Cost:** None.
