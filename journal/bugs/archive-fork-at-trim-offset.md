# archive-fork-at-trim-offset: archiving stopped for ever after an adoption

- **Found by:** the simulator, in [seed 132010376](seeds-after-the-speed-work.md).
- **Symptom:** Nothing more was archived or trimmed, and trimmed offsets got `UNAVAILABLE`.
- **Cause:** The archiver compared a trimmed entry with the log. Controllers that know no history make the nodes read it from the history that agrees with all others, and only that archiver's report could end their conflict.
  The same wait was possible while a history is planned, if the comparison steps back over a gap at the trim offset.
- **Fix:** Until the first report, `LogComparator` compares no trimmed entry that the nodes would read from the archive. Without a conflict that comparison always succeeded, so no check is lost.
- **Test:** `ArchiveAdoptionScenarioTest.replacesADamagedObjectThatStartsAtTheTrimOffset` fails in 9 of 10 seeds without the fix.
