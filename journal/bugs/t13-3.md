# t13-3: A raised minimum chain length ignored a maintenance grant

- **Found by:** a model tester.
- **Symptom:** The log accepted no append after the granted node stopped.
- **Cause:** `set-chain-length` counted members in maintenance.
- **Fix:** It omits them, as `topic create` does.
- **Test:** `MaintenanceTest.refusesMinimumChainLengthThatNeedsNodeInMaintenance` failed without the fix.
- **Rerun:** Its script passed in one run.
- **Cost:** None.
