# A rebalance put both gateways of a device in one site (gateways-7 of 1.2.0)

- **Found by:** a model tester.
- **Symptom:** The loss of that site cost those devices 4 to 8 s.
- **Cause:** The preferred gateway became the spare whatever its site.
- **Fix:** The device first moves to its spare in another site.
- **Test:** `GatewayLinkScenarioTest.keepsEveryPairInTwoSitesDuringARebalance`.
- **Cost:** Such a rebalance takes two moves instead of one.
