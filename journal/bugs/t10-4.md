# t10-4: A chain of two with a standby waited for its isolated member

- **Found by:** a model tester, in the fix of K21, whose script turned standbys off.
- **Symptom:** One member of an idle log restarted while the other reached only the controllers. No append committed for 60 s, and fences alternated
  with recoveries in which the isolated member was head.
- **Cause:** The standby replaced the restarted member at once, in an epoch that never became active. `RecoveryPlanner` looked for a restarted member
  only in the last epoch, so the isolated member's marker outranked it after every fence.
- **Fix:** A restarted member of any epoch since the last active one counts. It must still have committed up to the end of the highest report.
- **Test:** `ShortChainScenarioTest.resumesAfterStandbyHasJoinedIsolatedMember` failed without the fix, for all 10 seeds.
- **Rerun:** Its script failed before the fix. After it, it passed with 3 and 4 nodes, for the head and for the tail, in one run each.
- **Cost:** None known. The limits of K21 remain.
