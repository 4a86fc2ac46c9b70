# t23-5: a static member is fenced without a second process

- **Found by:** A model tester, on real processes, with Java's client and librdkafka.
- **Symptom:** A static member that restarted in a rebalance, while `checkpoints` took no appends, stopped with `FENCED_INSTANCE_ID`.
- **Cause:** JoinGroup returns the new member id before it is stored. The write failed, and the reloaded group had the predecessor's id.
- **Fix:** A static member's id ends with a sequence: the coordinator's time, raised above all stored ones (`StaticMemberIds`). A later id than the known one gets `UNKNOWN_MEMBER_ID`, and joins again. An earlier one is still fenced. This also covers a failover before the write.
- **Test:** `ConsumerGroupTest.letsAStaticMemberJoinAgainIfItsIdWasNeverStored` and `letsAStaticMemberJoinAgainIfAnEarlierAttemptIsStoredLate`. Seen to fail without the fix.
- **Rerun:** Both scripts pass. A first version without the time still failed in an outage of the controllers: two loads of a group could issue the same sequence.
- **Cost:** None known. Unstored ids of two coordinators are ordered only by their clocks.
