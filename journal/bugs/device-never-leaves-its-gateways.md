# A device never left two gateways that it could not use (gateways-4, clients-2 and clients-3 of 1.2.0)

- **Found by:** a model tester.
- **Symptom:** It waited for the whole fault if it reached neither gateway, had their former addresses, or met the third loss of the links of one.
- **Cause:** Reports went only to the spare, the epoch of a route has no addresses, and the wait before a takeover only grew.
- **Fix:** A client without a responsive spare connects to a third gateway after 1 s, and reports to it. That one takes it, or sends the present addresses in a new epoch. The wait is reset after 30 s without a report, and a gateway with a [fault](../gateway-faults.md) hands its devices over.
- **Test:** `GatewayLinkScenarioTest.movesADeviceThatReachesNeitherOfItsGateways`, `movesAReaderThat...`, `sendsThePresentAddresses...` and `movesTheDevicesAtEachLossOfTheNodes`.
- **Cost:** A device opens a third connection after 1 s of its own outage, instead of 4 s. Slow uploads more than 30 s apart each take up to three attempts. Clients of 1.2.0 send no such report.
