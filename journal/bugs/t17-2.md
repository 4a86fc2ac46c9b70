# t17-2: A rollback erased a loss preview and kept its revision

- **Found by:** a model tester.
- **Symptom:** The controllers resumed from a snapshot without an adoption. The log ran and failed again, and the old `--revision` lost 1,010 entries instead of 10.
- **Cause:** A first preview takes no revision, so the snapshot had the revision but not the preview.
- **Fix:** If a log is fenced when a halt ends by itself, that takes a revision of all topics. A snapshot from before the fence needs an adoption.
- **Test:** `RecoveryTest.refusesRevisionOfLossPreviewThatRollbackHasErased` failed without the fix.
- **Rerun:** Its script passed in one run.
- **Cost:** One entry in `cluster history`. Topic commands from before that halt must be repeated.
- **Second fix:** A confirmation without `--revision` named no preview, and passed if the table had none or a newer one. The
  controllers now require a recorded preview of a lost end, and the command requires `--revision` with `--resume-offset`.
  `RecoveryTest.refusesLossWithoutRevisionAfterRollbackHasErasedItsPreview` failed without the first, and `ControllerRepairIT` checks
  the second. The script without `--revision` failed before, and passed afterwards with a second preview in between.
- **Second cost:** Scripts must preview, and pass the `revision` of the preview's JSON.
- **Limit:** The command line of an earlier release, and an admin request without `base_revision`, confirm the last recorded preview.
- **Other commands:** `log trim`, `topic set-retention`, `topic set-chain-length` and `--lost-entries` name their limit, and `topic
  delete` gives up everything. For the others, see [outdated-confirmation](outdated-confirmation.md).
