# A gateway without the controllers or the nodes kept its Kafka clients (gateways-2 and gateways-3 of 1.2.0)

- **Found by:** a model tester.
- **Symptom:** Its partitions and groups stalled for the whole fault, and status said "Healthy".
- **Cause:** Without the nodes it stayed in the list. Without the controllers it confirmed its old table at any member, and named itself as leader.
- **Fix:** A gateway with a [fault](../gateway-faults.md) leaves the list, also in its own view, refuses Metadata, and closes connections that wait.
- **Test:** `GatewayLinkScenarioTest.removesAGateway...`, `findsThatOnlyItselfLacksTheControllers` and `findsNoFaultInAnOutageOfAllNodesOrControllers`. The Kafka port is not simulated, so only the two scripts cover its part.
- **Cost:** While a log is lost or the controllers are down, each event loop sends one query a second to each other gateway.
