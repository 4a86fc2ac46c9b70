# t7-1: A leader crash halted all logs although most controllers had kept running

- **Found by:** a model tester.
- **Symptom:** With one node down and one of five controllers catching up, the next leader halted until `node declare-lost`.
- **Cause:** Ratis ends an election at the first majority of votes, and only those counted for the rule of [K1](K1.md).
- **Fix:** `CurrentVotes` withholds a granted vote from Ratis while a majority of current voters is possible but incomplete. The
  simulator now also fails a halt that no election or lost catalog justifies.
- **Test:** `CurrentVotesTest.countsCurrentVoterThatAnswersAfterRestartedOne` failed without the fix.
- **Rerun:** Its script passed in one run of 40 failovers. With `--three` it still fails.
- **Cost:** An election that needs a restarted voter waits up to 2 s for a silent controller.
- **Still open:** With three controllers, the leader crashes before a restarted one is ready. Only one is then current, and the
  entries of the other two may have been rolled back, so the leader waits for all nodes. A voter that has heard from the former
  leader at its start could count too; that was not attempted.
  `CurrentVotesTest.countsRestartedVoterThatHasHeardFromTheLeader` is an expected failure.
