# core-1: a new leader admitted no standby while most nodes were down

- **Found by:** a model tester, on real processes.
- **Symptom:** A site with most nodes failed together with the controller leader, and a log with a ready standby waited without end.
- **Cause:** Only the leader's memory knew that half of the nodes had synced a catalog since the standby's listing.
- **Fix:** At cluster version 5, the log's record names the standbys that have passed the succession rule, for as long as they stay eligible. The rule's proof is unchanged.
- **Test:** `PartialResumptionTest.admitsStandbyUnderNewLeaderWhileMostNodesAreDown`.
- **Cost:** One change for each new standby, which no node sees.
