# raft-11: A deposed first leader never caught up

- **Found by:** a model tester.
- **Symptom:** It stayed at commit index 0, and was ready.
- **Cause:** Ratis takes a request without a previous entry for a match at index 0.
- **Fix:** Such a request commits nothing.
- **Test:** `RpcFilterTest.commitsNoEntryAtHeartbeatWithoutPreviousEntry` failed without the fix.
- **Rerun:** Its script passed in one run.
- **Cost:** A follower applies the entries of a request without a previous entry one request later.
