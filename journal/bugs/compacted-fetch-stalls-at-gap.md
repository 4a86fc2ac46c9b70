# Kafka consumers of a compacted topic stalled before a gap

- **Id:** archive-10, reports-6, kafka-5
- **Found by:** A model tester of 1.2.0.
- **Symptom:** They got `NOT_LEADER_OR_FOLLOWER` for ever.
- **Cause:** A read passed a lost end only below the trim offset, but a snapshot can be ahead of that, and a read of removed offsets can run into the gap of the log.
- **Fix:** A read passes every lost end up to the high watermark, and returns the offset that it has reached, so that an empty result moves the consumer too.
- **Test:** `KafkaReadIT.passesALostEndBehindCompactedOffsets`.
- **Rerun:** `compacted_fetch_stalls_after_restore.py` and `consumer_hangs_before_lost_end_of_compacted_log.py` hold.
- **Cost:** None.
