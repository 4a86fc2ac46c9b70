# raft-flush-index: Resent entries could be acknowledged before a truncation had run

- **Found by:** a model, from the source of Ratis.
- **Symptom:** In a test with a stub for Ratis, a follower acknowledged resent entries while their first request was pending.
- **Cause:** The acknowledgement is capped at the flush index, which counts the replaced entries until the queued truncation runs.
- **Fix:** A request that truncates the log holds the append lock until it is synced.
- **Test:** `RpcFilterTest.acknowledgesNoResentEntryWhileTruncationIsQueued` failed without the fix.
- **Rerun:** There is no script; it was not reproduced with separate processes.
- **Cost:** Appends and heartbeats wait for the syncs of a truncation.
