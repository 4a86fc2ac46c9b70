# A restore to a time before a trim and a move returned an empty log

- **Found by:** a model tester, on real processes, in an unreleased build.
- **Symptom:** `archive restore OLD NEW --until T` ended with status 0 and an empty log, if the topic had been trimmed and moved to `NEW` after `T`.
- **Cause:** `RestoreSource.selectLonger` compared the archives' ends and ignored `T`. The new archive was longer, but began after the trim.
- **Fix:** It compares the entries from before `T`, and prefers the archive that the topic had at `T` if only that has the log's start.
- **Test:** `ArchiveRestoreTest.selectsTheFormerArchiveForATimeBeforeATrimAndAMove` fails without the second rule. The tester's script passes.
- **Cost:** One search by time for each log and archive of a moved topic.

## What the next tester found in that fix

| Case | Cause | Fix |
| --- | --- | --- |
| After two moves, the restore was refused, and offered the wrong archive first | The pairwise comparison dropped the archive of `T` before it reached the oldest | `selectArchive` starts from the archive of `T`, and compares the others with that |
| A topic that had moved without a trim got settings from after `T` | They came from the selected archive, whose oldest version is later | They come from the archive of `T` |
| A drill restored from the former URL could run `archive resume` while production wrote the new one. A later restore then took the drill's entries | The drill knows only its own URL, and the newest settings won | A restore that finds entries in one archive from after another was set asks for `--history`. The resumption itself stays possible, and hides nothing of production's archive |

`ArchiveRestoreTest` has a test for each. The scripts of the first two pass, and the third ends with that refusal.
