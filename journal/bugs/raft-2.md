# raft-2: Uncommitted entries survived a snapshot

- **Found by:** a model tester.
- **Symptom:** After a partition and leader changes, the controllers' tables diverged.
- **Cause:** Ratis keeps a segment that extends past a conflicting snapshot. It also adopts the member list of a snapshot that it
  refuses.
- **Fix:** The filter truncates the log at the conflict, and removes the member list from the snapshot of a deposed leader. A
  start deletes segments that contradict the snapshot. A table that has already diverged is not repaired.
- **Test:** `RpcFilterTest.discardsLogThatExtendsPastConflictingSnapshot` and `ignoresMemberListInSnapshotOfDeposedLeader` failed
  without the fix. The deletion at a start has no test.
- **Rerun:** Its script passed in one run.
- **Cost:** A local heartbeat before each snapshot request, and a truncation if the log conflicts; not measured.
