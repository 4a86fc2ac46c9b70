# A low copy limit replaced a healthy copy's target

- **Id:** core-5 of 1.2.0. **Found by:** a model tester.
- **Symptom:** with `set-copy-limit 20kB` and entries of 1 MB, each target was replaced after 31 s for lack of progress.
- **Cause:** the stall timer in `ReplicaTracker` ran while the copy waited for the limit.
- **Fix:** it pauses, as for a queued copy. Only copied bytes cause that wait, so a stalled copy is still replaced.
- **Test:** `RepairSchedulingTest.keepsTargetWhileCopyLimitDelaysItsNextFetch`. **Cost:** none.
