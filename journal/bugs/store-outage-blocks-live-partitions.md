# An outage of the store stopped the live partitions of kafka-python and kafkajs groups (reports-7 of 1.2.0)

- **Found by:** A model tester, on real processes of 1.2.0.
- **Symptom:** No record of a topic without an archive arrived for 50 s.
- **Cause:** OffsetFetch waited for the store. SyncGroup [withholds unreadable logs](consumer-start-with-unreadable-log.md), but tested them with a range query, which needs no store.
- **Fix:** For an archived log the test loads and verifies the group's offset.
- **Test:** `KafkaOffsetResetIT.withholdsALogWhoseOffsetNeedsAnUnavailableStore`.
- **Cost:** One more load for each assigned archived log of such a client in each rebalance.
