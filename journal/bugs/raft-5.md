# raft-5: A lagging follower refused to vote for a new member

- **Found by:** a model tester.
- **Symptom:** No leader was elected after a replacement that one follower had missed.
- **Cause:** Ratis refuses a candidate outside its member list.
- **Fix:** `NonMemberVotes` passes the request of a candidate with a longer log to Ratis under the voter's own id, so the vote is
  stored and a term still has one.
- **Test:** `LivenessTest.electsNewMemberWithVoteOfFollowerThatMissedItsAddition` and
  `RpcFilterTest.grantsOneVoteInEachTermToCandidatesOutsideItsMemberList` failed without the fix.
- **Rerun:** Its script passed in one run.
- **Cost:** Any candidate with a longer log can raise the term of a follower. The stored vote names no candidate, so a restarted
  voter cannot repeat it.
