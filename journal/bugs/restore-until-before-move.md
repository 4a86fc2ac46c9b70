# A restore to a time before a trim and a move returned an empty log

- **Found by:** a model tester, on real processes, in an unreleased build.
- **Symptom:** `archive restore OLD NEW --until T` ended with status 0 and an empty log, if the topic had been trimmed and moved to `NEW` after `T`.
- **Cause:** `RestoreSource.selectLonger` compared the archives' ends and ignored `T`. The new archive was longer, but began after the trim.
- **Fix:** It compares the entries from before `T`, and prefers the archive that the topic had at `T` if only that has the log's start.
- **Test:** `ArchiveRestoreTest.selectsTheFormerArchiveForATimeBeforeATrimAndAMove` fails without the second rule. The tester's script passes.
- **Cost:** One search by time for each log and archive of a moved topic.
