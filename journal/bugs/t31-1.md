# t31-1: After a restore of the whole cluster, a running client appended to another topic

- **Found by:** a model tester.
- **Symptom:** Appends to a topic from after the backup were acknowledged, and stored in the next new topic.
- **Cause:** The restored cluster issued the same log ids again, in the same topic generation. No server can tell that restore from a restart.
- **Fix:** A halt that ends by itself raises the generation to the cluster time, unless most nodes have kept running. Clients then resolve each
  name again. Skipping log ids would not do, because each start of one backup skips the same ones.
- **Test:** `RestoreTest.raisesTopicGenerationAtEachRestoreOfAllDirectories` failed without the fix.
- **Rerun:** Its script passed in one run.
- **Cost:** After a restart of the whole cluster, clients connect and resolve once more. From then on they skip a restarted node until it has a chain table, as after an adoption.
- **Limit:** By reading: if the lost history took its generation from a fast cluster time, the restored one is lower. Running clients then fail as in [restored-generation](restored-generation.md).
