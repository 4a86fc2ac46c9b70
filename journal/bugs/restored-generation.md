# restored-generation: a subscription stayed silent after a restore

- **Found by:** A model, from reading.
- **Symptom:** If the whole cluster returned to a backup from before an adoption, a running subscription neither delivered nor failed. Seen in a unit test.
- **Cause:** A client skips every node with a lower topic generation than it has seen.
- **Fix:** If a node's own generation has fallen, `RollbackProbe` asks whether it has a chain table, because a restarted node without one also reports 0. If so, the subscription fails with `HISTORY_CHANGED`.
- **Test:** `TopicGenerationTest.endsSubscriptionOnlyOnceItsNodeHasATableOfAnEarlierGeneration`. Seen to fail without the fix.
- **Cost:** One more connection for each such handshake. The client's other requests still time out with the cause, until it is created again.
