# `set-archive` made trimmed entries readable again (archive-6, kafka-6, upgrade-2, history-3 and reports-1 of 1.2.0)

- **Found by:** five model testers.
- **Symptom:** After `log trim` or DeleteRecords inside a batch, `topic set-archive` lowered the log's start to that of the batch. Every interface served the deleted entries.
- **Cause:** `LogBounds` turned exact trims off for any archived topic, and took the lower of the archive's start and the store's, which is a batch boundary.
- **Fix:** An archived log starts exactly where its archive's entries start. That also makes `archive expire` exact inside a batch that the nodes still hold, and the trims of an archived snapshot log.
- **Test:** `TrimScenarioTest.servesNoEntryBelowAnEarlierTrimOffsetAfterTheTopicGetsAnArchive`.
- **Cost:** None. The deleted bytes of that one batch stay on the disks and are uploaded with it, but nothing serves them.
