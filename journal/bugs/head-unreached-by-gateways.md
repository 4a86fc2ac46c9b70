# A head that gateways did not reach, or only slowly, kept its role (history-5, gateways-5, gateways-6 and clients-12 of 1.2.0)

- **Found by:** a model tester.
- **Symptom:** Devices, Kafka producers and saves of checkpoints waited without end.
- **Cause:** A follower counted a gateway as one client among direct ones. A gateway reported only silence, and only for native appends. `Query` reported no late group at all.
- **Fix:** [A gateway reports](../gateway-faults.md) an unreached head without any traffic, and a growing queue on its link. Followers count servers apart from devices. A group that waits 500 ms is reported as an append is.
- **Test:** `GatewayLinkScenarioTest.movesAHead...`, `returnsNoHeadToANodeThatTheGatewaysDoNotReach` and `movesAClientOfGroupsThatItsGatewayDoesNotHear`.
- **Cost:** One lost link of one gateway moves all heads off that node.
