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
- **Third fix:** An earlier command line, or a request without `base_revision`, confirmed the last recorded preview, which could be another
  operator's. Requiring `base_revision` would not do, because c7801336 reads it just before it confirms. A lost end now requires the new key
  `preview_revision`, which only `--revision` sets. `RecoveryTest.refusesToConfirmLargerPreviewOfOtherOperator` failed without it, and so did
  the assertion in `ControllerRepairIT` without the second fix. A new script with both earlier command lines failed before and passed after.
- **Third cost:** Earlier command lines cannot give up a lost end. The refusal names the remedy.
- **Other commands:** `log trim`, `topic set-retention`, `topic set-chain-length` and `--lost-entries` name their limit, and `topic
  delete` gives up everything. For the others, see [outdated-confirmation](outdated-confirmation.md).
