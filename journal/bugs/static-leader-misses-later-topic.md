# After its static leader restarted, a group never got a subscribed topic that was created later

- **Found by:** A model tester, on real processes of 1.2.0.
- **Symptom:** No assignment for 330 s.
- **Cause:** A restarted leader is told that it is a follower, and in Java's client only the leader watches the subscribed topics.
- **Fix:** A leader's restart causes a rebalance if a subscribed topic is assigned to no member.
- **Test:** `ConsumerGroupTest.rebalancesWhenAStaticLeaderRestartsWhileASubscribedTopicIsUnassigned`, seen to fail without the fix.
- **Cost:** That rebalance.
