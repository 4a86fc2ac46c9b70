# raft-member-list: A late request made a follower forget a newer member list

- **Found by:** a model, from the source of Ratis.
- **Symptom:** In a test, a follower kept the entry of a member change and counted majorities of the former members.
- **Cause:** Ratis forgets every member list from the first index of an append on, also if it keeps the entries. It adopts the
  list of any snapshot request. A leader sends its latest list with a snapshot, which the next earlier entry removes again.
- **Fix:** `ResentEntries` removes from a request the entries that the log has. A snapshot carries its own list, which counts only
  if the snapshot replaces the log.
- **Test:** `RpcFilterTest.keepsNewerMemberListAfterLateDuplicateAppend`, `keepsNewerMemberListAfterLateSnapshot` and
  `RaftReplicaTest.sendsSnapshotWithItsOwnMemberList` failed without the fix.
- **Rerun:** There is no script; it was not reproduced with separate processes.
- **Cost:** A lookup for each append, and one more read of a snapshot that is sent.
