# t27-1: a cooperative rebalance did not finish without the controllers

- **Found by:** A model tester, on real processes.
- **Symptom:** Revoked partitions had no owner for the whole outage with Java's client, and for 41 s with librdkafka.
- **Cause:** The former owner commits before it joins again, while the group is stable. Only during a rebalance was that commit refused with a code that ends its retries.
- **Fix:** A member whose subscription owns a partition that its assignment lacks gets `REBALANCE_IN_PROGRESS` too.
- **Test:** `KafkaGroupIT.finishesACooperativeRebalanceWithoutTheControllers`. Seen to fail without the fix.
- **Rerun:** The script passes: second members of three cooperative clients had partitions after 5 to 6 s.
- **Cost:** The new owner reads again what was not committed, as after an eager rebalance in an outage.
