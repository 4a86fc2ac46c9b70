# lost-checkpoint-status: `checkpoint show` failed on a lost checkpoint

- **Found by:** A model tester, as a lead.
- **Symptom:** One lost checkpoint failed the command for all logs of the topic, although `checkpoint list` showed it as `LOST`.
- **Cause:** `CheckpointStore.getStatus` passed on the failure of the load.
- **Fix:** It returns the same status as a listing.
- **Test:** `CheckpointStoreTest.listsLostValueUntilItsReset`. Seen to fail without the fix.
- **Rerun:** `CheckpointListingIT.reportsLostOffsetOfGroupWithLostMembershipUntilACommit` runs the command on real processes.
- **Cost:** None known.
