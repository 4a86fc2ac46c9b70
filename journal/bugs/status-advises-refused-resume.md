# Before the finalization, status advised a command that is refused

- **Id:** upgrade-9 of 1.2.0. **Found by:** a model tester.
- **Symptom:** at cluster version 3, status advised `log resume`, whose refusal advised `finalize-upgrade`, which needs the node that is down.
- **Cause:** `Diagnosis` did not know the cluster version.
- **Fix:** status omits that advice below version 4.
- **Test:** `UpgradeTest.advisesNoResumptionBeforeFinalization`. **Cost:** none.
