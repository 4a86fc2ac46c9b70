# An adoption did not publish the list of gateways again

- **Found by:** a random run of the simulator.
- **Symptom:** A running gateway stayed out of every server's table after the controllers were restored.
- **Cause:** A lost decision had removed it. The restored list had it under an old table version, so nothing sent it.
- **Fix:** The adoption publishes that list too.
- **Test:** `GatewayAdoptionScenarioTest.listsAGatewayAgainThatOnlyALostDecisionHadRemoved`.
- **Cost:** None.
