# leads-1: `accept-data-loss` gave up entries of a running holder

- **Found by:** a model tester.
- **Symptom:** A restarted holder that the head could not reach had the missing entries, and status advised their loss.
- **Cause:** A copy without a source counted as proof that every holder had been compared.
- **Fix:** The head reports which holders have answered. Every other running holder counts up to its synced position.
- **Test:** `RecoveryTest.givesUpNoRangeOfRunningHolderThatHeadHasNotReached` failed without the fix.
- **Rerun:** Its script passed in one run.
- **Cost:** The command is refused until the head reaches that holder, or the holder stops.
