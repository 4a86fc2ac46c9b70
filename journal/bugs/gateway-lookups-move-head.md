# New devices at a gateway move an idle head

- **Found by:** a model's runs on separate machines.
- **Symptom:** While 2,500 devices connected, the head of the topic's first log moved three times as not reached by its clients.
- **Cause:** A gateway confirms each lookup with a `GetRoute` for that log. A follower takes repeated route queries of one connection for a late client.
- **Fix:** It ignores those of a gateway's link.
- **Test:** `ClientQueueScenarioTest.keepsAnIdleHeadWhileManyDevicesLookUpItsTopicAtAGateway`.
