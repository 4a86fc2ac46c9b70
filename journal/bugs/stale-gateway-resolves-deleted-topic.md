# A gateway without the controllers resolved a deleted topic (clients-11 of 1.2.0)

- **Found by:** a model tester.
- **Symptom:** A disk queue gave up the events of the present topic of that name.
- **Cause:** The gateway answered from an unconfirmed table, and the reuse of a name waits only for nodes.
- **Fix:** For each lookup, a node must still have the first log of the topic. Otherwise the controllers must confirm the table. Asking only after 3 s without them would leave those 3 s open.
- **Test:** `GatewayOrderScenarioTest.resolvesNoDeletedTopicThatNoDeviceHasUsedHere`.
- **Cost:** One round trip to a node for each lookup.
