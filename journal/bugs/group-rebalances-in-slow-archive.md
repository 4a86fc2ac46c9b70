# A group that resumed in a slow archive rebalanced for ever (tkafka-1, second tester)

- **Found by:** A model tester, with kafka-python, 256 logs and a store that answers in 60 ms. The fix of [store-outage-blocks-live-partitions](store-outage-blocks-live-partitions.md) caused it.
- **Symptom:** A new assignment every 4 s, each without some partitions, and no record in 60 s.
- **Cause:** SyncGroup verified all offsets within 2 s, and withheld the late logs. The next probe found those readable and started a rebalance, which verified all offsets again.
- **Fix:** The rebalance of a release verifies only the offsets that are still unverified, so the withheld set shrinks. The probe before it repeats while it finds readable logs. With the first rule alone, the script needed five assignments on an overloaded machine.
- **Test:** `KafkaOffsetResetIT.keepsAReleasedLogInTheNextAssignment`, seen to fail without the fix.
- **Rerun:** Three assignments, the last complete after 25 s.
- **Cost:** If the store fails between a release and its assignment, that member waits in all partitions. A release takes 2 s longer while another withheld log stays down.
