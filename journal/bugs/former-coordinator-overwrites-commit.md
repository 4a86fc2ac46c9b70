# A former coordinator's commit replaced a later, acknowledged one (leads-5 of 1.2.0)

- **Found by:** A model tester, on real processes of 1.2.0.
- **Symptom:** The group was reset from 40 to 50. When the paused former coordinator resumed, it stored 80.
- **Cause:** After a conflict, `CheckpointWriter` reads the register and writes again. Only a move backwards made the coordinator prove its role.
- **Fix:** It proves its role between each read of the register and the write. The commits of many logs share one proof.
- **Test:** `KafkaOffsetResetIT.keepsASuccessorsOffsetAgainstACommitOfTheFormerCoordinator`.
- **Cost:** One more write of the membership at a coordinator's first commit to a log, and after a conflict. `CheckpointStore.saveRecord` has an overload with a guard.
