# t7-1: A leader crash halted all logs although most controllers had kept running

- **Found by:** a model tester.
- **Symptom:** With one node down and one of five controllers catching up, the next leader halted until `node declare-lost`.
- **Cause:** Ratis ends an election at the first majority of votes, and only those counted for the rule of [K1](K1.md).
- **Fix:** `CurrentVotes` withholds a granted vote from Ratis while a majority of current voters is possible but incomplete. The
  simulator now also fails a halt that no election or lost catalog justifies.
- **Test:** `CurrentVotesTest.countsCurrentVoterThatAnswersAfterRestartedOne` failed without the fix.
- **Rerun:** Its script passed in one run.
- **Cost:** An election that needs a restarted voter waits up to 2 s for a silent controller. If only a minority is current and
  answers, the leader still waits for all nodes: so it is with three controllers, if the leader crashes before a restarted one is
  ready.
