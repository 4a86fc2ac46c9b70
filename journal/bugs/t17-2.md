# t17-2: A rollback erased a loss preview and kept its revision

- **Found by:** a model tester.
- **Symptom:** The controllers resumed from a snapshot without an adoption. The log ran and failed again, and the old `--revision` lost 1,010 entries instead of 10.
- **Cause:** A first preview takes no revision, so the snapshot had the revision but not the preview.
- **Fix:** If a log is fenced when a halt ends by itself, that takes a revision of all topics. A snapshot from before the fence needs an adoption.
- **Test:** `RecoveryTest.refusesRevisionOfLossPreviewThatRollbackHasErased` failed without the fix.
- **Rerun:** Its script passed in one run.
- **Cost:** One entry in `cluster history`. Topic commands from before that halt must be repeated.
- **Open:** A confirmation without `--revision` names no preview, and passes if the table has none. Requiring a stored preview was not tried.
  `RecoveryTest.refusesLossWithoutRevisionAfterRollbackHasErasedItsPreview` is expected to fail.
