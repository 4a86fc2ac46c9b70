# reports-8: a dead member never expires after a coordinator's restart

- **Found by:** A model tester, on real processes.
- **Symptom:** A dead member never expired after a coordinator's restart.
- **Cause:** Groups loaded on demand.
- **Fix:** A new coordinator loads the groups with members.
- **Test:** `KafkaIT.expiresADeadMemberAfterTheCoordinatorsRestart`. Seen to fail without the fix.
- **Rerun:** The scripts that showed it pass on the fixed build.
- **Cost:** None known.
