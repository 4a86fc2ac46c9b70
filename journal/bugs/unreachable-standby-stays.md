# A standby that no member reached was chosen again for ever

- **Found by:** a model, while it adapted a test to [the longer wait for holders](../holder-wait.md).
- **Symptom:** a node polled, but was cut off from the other nodes. Its busy log never got a working standby.
- **Cause:** the standby was dropped after 60 s. The next sweep chose it again as the former member with the least to copy, which also prevented the deletion of its replica.
- **Fix:** a dropped learner that still lacks the epoch's marker after 60 s is no candidate while it is avoided.
- **Test:** `FailoverTest.givesUpAStandbyThatNoMemberReaches`.
