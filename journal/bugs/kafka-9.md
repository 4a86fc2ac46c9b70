# kafka-9: no consumer starts without a controller majority

- **Found by:** A model tester, on real processes.
- **Symptom:** A consumer without a group received nothing, while native reads worked.
- **Cause:** Metadata closed the connection on every node.
- **Fix:** A node answers from its last table if up to 16 of its replicas all pass the read barrier. It then reports no topic as unknown.
- **Test:** `KafkaIT.startsAConsumerWithoutTheControllers`. Seen to fail without the fix.
- **Rerun:** The script that showed it passes on the fixed build.
- **Cost:** Up to 16 queries for each such request. A node that also has an unreadable replica still closes the connection.
