# withheld-log-forgotten: a group never gets a log that was withheld without the controllers

- **Found by:** A model tester, as a lead. A model developer reproduced it on real processes.
- **Symptom:** After the coordinator's restart and the log's return, the member's heartbeats succeeded for 90 s, and no rebalance gave it the log.
- **Cause:** The generation was stored, and the snapshot with the withheld log was deferred. The next load found a stable group with the same member and generation.
- **Fix:** A generation that starts without the controllers skips 100 to 10,000 numbers, so no load finds it before its snapshot is stored. The gap is random, because a write of an earlier load can still commit. Without the controllers, logs are withheld only in such a generation. An unloaded group withholds none.
- **Test:** `KafkaGroupIT.requiresAJoinIfTheCoordinatorRestartsBeforeItStoresAWithheldLog`, which is also the reproduction, and `ConsumerGroupTest.withholdsNoLogAfterTheGroupIsUnloaded`. Seen to fail without the fix.
- **Limit, by reading:** If a former coordinator stores a withheld log just after the next one has loaded the group, that one learns of it at its first commit or rebalance.
- **Cost:** One more rebalance if the outage begins between a generation's start and its SyncGroup.
