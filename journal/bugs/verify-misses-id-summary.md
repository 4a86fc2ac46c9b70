# `archive verify` called a damaged id summary intact

- **Found by:** a model tester (archive-9 of 1.2.0).
- **Symptom:** The only copy of expired request ids was damaged, and `verify` exited 0.
- **Cause:** It read only entry objects and earlier ids.
- **Fix:** It follows the summaries from the first unexpired offset to the history's start. Later summaries are redundant, and an expiry replaces a damaged one.
- **Test:** `ArchiveRestoreTest.reportsADamagedSummaryOfExpiredObjects`.
- **Cost:** It reads those summaries, also with `--since`.
