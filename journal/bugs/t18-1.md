# t18-1: a lost checkpoint of a deleted topic kept `reader_lag_complete` at 0

- **Found by:** A model tester, on real processes. The fix of checkpoint-listing caused it.
- **Symptom:** No listing showed the checkpoint, so it could not be reset.
- **Cause:** The scan counted a lost value before it had checked that its log exists.
- **Fix:** It checks the log first.
- **Test:** `CheckpointStoreTest.ignoresLostCheckpointOfDeletedTopicInLagScan`. Seen to fail without the fix.
- **Rerun:** The script passes.
- **Cost:** None known.
