# A gateway without links took the devices of healthy ones (clients-1 and gateways-8 of 1.2.0)

- **Found by:** a model tester.
- **Symptom:** After a wrong egress rule no device got an acknowledgement. In a partitioned site, 5% of the devices waited up to 12 s.
- **Cause:** The gateway took its own lost links for the failure of its peers.
- **Fix:** It suspects a peer only if most members have answered since that peer fell silent, and [leaves the list](../gateway-faults.md). A client renews its poll at a gateway outside the route after each new route.
- **Test:** `GatewayLinkScenarioTest.servesEveryDeviceAfterEachKindOfLinkFault` and `takesNoDeviceIntoAPartitionedSite`; `GatewayAvailabilityCheck` in random runs.
- **Cost:** A silence of 30 ms of a peer causes a probe of each idle member. If half of the members fail together with a gateway, its takeover waits for the repair of the chains.
