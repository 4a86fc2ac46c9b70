# t10-1: Two nodes of one host outvoted the leader's clock

- **Found by:** a model tester, and simulator seeds 8006819 and 8008980 for the second cause.
- **Symptom:** Entries were stamped a day or more ahead, although only one clock was wrong.
- **Cause:** Each node of the only running host had a vote, although they share a clock. Separately, in the fix of history-1, a corrected clock
  reported itself as steady while the leader still held its earlier, fast reading.
- **Fix:** While another host is missing, the running one has one vote, and a tie with the leader is pending unless that host is steady.
  A node counts as steady only if its vote agrees with its latest reading.
- **Test:** `ClusterTimeTest.givesOneVoteToOnlyRunningHostOfSeveral` and `ignoresEarlierReadingOfClockThatIsSteadyAgain` failed without the fix.
- **Rerun:** Both seeds pass, and so did both variants of the script, in one run each.
- **Cost:** The wait of leads-9 also applies to a host with several nodes.
