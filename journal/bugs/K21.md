# K21: A chain of two waited for its isolated member

- **Found by:** a model developer, and reproduced by a model tester.
- **Symptom:** One member restarted while the other reached only the controllers. The log waited, although both had every entry.
- **Cause:** The last working member stayed head, although no learner reached it. Its own marker then outranked the other member.
- **Fix:** It is fenced once the restarted member and a spare have both stalled as learners. The restarted member is preferred if it has committed
  up to the end of the highest report, in the last active epoch.
- **Test:** `ShortChainScenarioTest.resumesFromRestartedMemberIfTheOtherReachesNoNode` failed without the fix.
- **Rerun:** Its script passed for the head and for the tail, in one run each.
- **Cost:** None known.
- **Follow-up:** It failed with a standby; see t10-4.
- **Limit:** If the isolated member has more entries, they may be committed ones that the restarted disk has lost, so the log waits for that link.
  So it does if the isolated one is ahead by a marker and the log has had an accepted loss, whose gaps depend on markers.
