# t7-1: A leader crash halted all logs although most controllers had kept running

- **Found by:** a model tester.
- **Symptom:** With one node down and one of five controllers catching up, the next leader halted until `node declare-lost`.
- **Cause:** Ratis ends an election at the first majority of votes, and only those counted for the rule of [K1](K1.md).
- **Fix:** `CurrentVotes` withholds a granted vote from Ratis while a majority of current voters is possible but incomplete. The
  simulator now also fails a halt that no election or lost catalog justifies.
- **Test:** `CurrentVotesTest.countsCurrentVoterThatAnswersAfterRestartedOne` failed without the fix.
- **Rerun:** Its script passed in one run of 40 failovers. With `--three` it still fails.
- **Cost:** An election that needs a restarted voter waits up to 2 s for a silent controller.
- **With three controllers:** The leader crashed before a restarted one had applied a command, so only one voter was current. A restarted
  voter now counts if a majority of current, caught-up controllers answered the startup round that set its bound. It supports only candidates with
  the longest log of that majority, so its own disk does not matter. A later round that lowers the bound without such a majority ends this.
  `CurrentVotesTest.countsRestartedVoterThatHasHeardFromTheLeader` failed without the fix; `countsNoVotersThatHaveRestartedTogether` and
  `StartupFilterTest.hasCurrentBoundOnlyFromRoundWithCurrentMajority` guard K1.
- **Limit:** If the leader crashes before that round, two of three have been down together. That is the wait of K1: both disks may be snapshots.
