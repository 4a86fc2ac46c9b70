# t23-5: a static member is fenced without a second process

- **Found by:** A model tester, on real processes, with Java's client and librdkafka.
- **Symptom:** A static member that restarted in a rebalance, while `checkpoints` took no appends, stopped with `FENCED_INSTANCE_ID`.
- **Cause:** JoinGroup returns the new member id before it is stored. The write failed, and the reloaded group had the predecessor's id.
- **Fix:** A static member's id ends with a rising sequence (`StaticMemberIds`). A later id than the known one gets `UNKNOWN_MEMBER_ID`, and joins again. An earlier one is still fenced. This also covers a failover before the write.
- **Test:** `ConsumerGroupTest.letsAStaticMemberJoinAgainIfItsIdWasNeverStored`. Seen to fail without the fix.
- **Cost:** None known.
