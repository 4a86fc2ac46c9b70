# Idempotent Kafka producers stopped while every gateway lacked the controllers

- **Found by:** A model tester, on real processes of 1.2.0.
- **Symptom:** `NOT_LEADER_OR_FOLLOWER` for 27 s of 30, although the nodes had the controllers and the chains worked.
- **Cause:** Produce refused every batch without controller contact. That suits a node, which its chains replace.
- **Fix:** A gateway that is in its own view relays the batch.
- **Test:** Only the tester's script, because the system tests cannot cut these links alone.
- **Cost:** In an outage of the controllers, a gateway refuses batches only once the log has stalled for 1 to 2 s.
