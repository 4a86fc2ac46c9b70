# t20-5: A leader with a fast clock skipped billions of epochs

- **Found by:** a model tester.
- **Symptom:** After an ordinary failover to a controller whose clock was 30 days ahead, the next epoch was 2,592,000,191.
- **Cause:** A new leader measures the outage with its own clock, before any node has polled.
- **Fix:** A leader that a current majority has elected, outside a halt, skips at most 1,000,000 epochs. Its log is no backup.
- **Test:** `EpochGapTest.limitsSkipOfLeaderWithCurrentLog` failed without the fix.
- **Rerun:** Its script passed in one run.
- **Cost:** None.
- **Limit:** After a restart of most controllers, a fast clock still counts like a long outage.
