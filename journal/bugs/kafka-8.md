# kafka-8: a restarted static member never gets an added topic

- **Found by:** A model tester, on real processes.
- **Symptom:** A restarted static member never got an added topic.
- **Cause:** Subscriptions were not compared.
- **Fix:** Other topics start a rebalance.
- **Test:** `ConsumerGroupTest.rebalancesWhenAStaticMemberRestartsWithAnotherSubscription`. Seen to fail without the fix.
- **Rerun:** The scripts that showed it pass on the fixed build.
- **Cost:** None known.
