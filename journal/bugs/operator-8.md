# operator-8: `accept-data-loss --yes` applied a loss that had grown

- **Found by:** a model tester.
- **Symptom:** The preview lost 10 entries, and its confirmation 1,010.
- **Cause:** Only the resume offset was compared, and the log had recovered and failed again in between.
- **Fix:** A preview records its fenced epoch in the log's record. If the log runs afterwards, the confirmation is refused, and
  the preview's revision expires.
- **Test:** `RecoveryTest.refusesLossThatHasGrownSinceItsPreview` failed without the fix.
- **Rerun:** Its script passed in one run.
- **Cost:** That preview commits a command.
