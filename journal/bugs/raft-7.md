# raft-7: An overlapping replacement undid a completed one

- **Found by:** a model tester.
- **Symptom:** Both commands succeeded, and the removed controller was a voter again.
- **Cause:** The member list was read before a probe of up to 20 s, and set unconditionally.
- **Fix:** The change is a compare-and-set on the list that was read.
- **Test:** `RaftReplicaTest.refusesMemberChangeThatWouldUndoCompletedOne` failed with an unconditional change.
- **Rerun:** Its script passed in one run.
- **Cost:** The later of two overlapping replacements fails, and must be repeated.
