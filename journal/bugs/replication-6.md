# replication-6: A restart in a chain of one hid the old entries for a whole copy

- **Found by:** a model tester.
- **Symptom:** The restarted node stayed a learner beside a head that was copying from it.
- **Cause:** The planner admitted it and removed it as surplus in the same plan.
- **Fix:** The last member with the whole log is never surplus.
- **Test:** `MaintenanceTest.keepsLastCompleteMemberOfShortenedChain` failed without the fix.
- **Rerun:** Its script passed in one run.
- **Cost:** The chain is one member longer until the handover or the end of the copy.
