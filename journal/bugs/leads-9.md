# leads-9: One fast clock at a start moved all later timestamps of a log

- **Found by:** a model tester.
- **Symptom:** The first node to start had a clock that was a day fast. Its entry, and every later one, was a day ahead.
- **Cause:** Without a cluster time the head used its wall clock, and timestamps never fall.
- **Fix:** The leader reports a tie as pending while another host can still vote. A head that has had no cluster time then admits no appends and writes no gap.
- **Test:** `ShortChainScenarioTest.delaysAppendsOfHeadWithFastClockUntilThirdHostVotes` and `ClusterTimeTest.leavesTimePendingUntilAnotherHostBreaksTie` failed without the fix.
- **Rerun:** Its script restarts the controller, which now waits for all nodes. A copy that stops only the nodes failed on c7801336, and passed after the fix.
- **Cost:** With a wrong clock and at most two hosts up, a restarted head waits for another host, a corrected clock or `declare-lost`.
- **Limit:** If no majority of right clocks exists, as with two hosts in all or a leader that shares the only running host, nothing shows which is wrong.
