# client-11: merged saves share one result

- **Found by:** A model tester, on real processes.
- **Symptom:** A save past the end succeeded, and a valid one failed.
- **Cause:** All queued saves shared one future.
- **Fix:** Only ascending saves of one view merge, and never with a reset. If the last value is invalid, the others are tried
  without it.
- **Test:** `CheckpointStoreTest.givesEachPipelinedSaveItsOwnResult`. Seen to fail without the fix.
- **Rerun:** The scripts that showed it pass on the fixed build.
- **Cost:** One small object for each waiting save.
