# Gateways kept a lost list of gateways after an adoption

- **Id:** none
- **Found by:** Seed 86 of the simulator, run by a model developer.
- **Symptom:** The restored controllers listed three gateways, and the running gateways only two, until the next change of the list.
- **Cause:** An adoption publishes the whole table again, but omitted that list.
- **Fix:** It publishes the list too.
- **Test:** `GatewayAdoptionScenarioTest.publishesTheRestoredListOfGateways`.
- **Cost:** None.
