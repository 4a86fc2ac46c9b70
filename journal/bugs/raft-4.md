# raft-4: A restarted controller never caught up (also K16)

- **Found by:** a model tester.
- **Symptom:** After two concurrent restarts, one controller stayed at "copying the Raft log".
- **Cause:** Another controller's fence term raised its term above the leader's, and the leader never learned that.
- **Fix:** The fence term of an open filter covers its minimum term, and a leader below that steps down.
- **Test:** `LivenessTest.catchesUpFollowerThatRestartsWithHigherTermThanLeader` failed without the fix.
- **Rerun:** Its scripts passed in one run each.
- **Cost:** One election in that case.
