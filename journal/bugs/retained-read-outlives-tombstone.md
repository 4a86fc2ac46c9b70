# A slow consumer got a deleted key's value, and never its tombstone

- **Id:** kafka-8
- **Found by:** A model tester of 1.2.0.
- **Symptom:** A fetch returned a value after the value and its tombstone had been removed.
- **Cause:** Each small fetch stored the rest of one read again, which renewed its 5 s without limit.
- **Fix:** A retained read belongs to the compacted offset that its fetch has seen. That offset rises when a member stops serving the replaced values, which is when their tombstones' retention may start. A fixed expiry would starve slow readers of the archive.
- **Test:** `KafkaReadIT.servesNoValueThatACompactionHasRemoved`.
- **Rerun:** `slow_consumer_gets_value_without_tombstone.py` holds.
- **Cost:** One more read for each consumer that is behind, after each compaction.
