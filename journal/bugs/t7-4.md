# t7-4: a Kafka group creates a topic on controllers that lost their disks

- **Found by:** A model tester, on real processes.
- **Symptom:** The group created `checkpoints` on the empty table. Existing topics were then reported as unknown, and the nodes with data exited.
- **Cause:** Three registered nodes were enough for the automatic creation.
- **Fix:** It needs another topic.
- **Test:** `KafkaProtocolIT.createsNoCheckpointTopicInAClusterWithoutTopics`. Seen to fail without the fix.
- **Rerun:** The script that showed it passes on the fixed build.
- **Cost:** A group has no coordinator until the cluster has a topic.
