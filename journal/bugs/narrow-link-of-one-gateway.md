# A head stays although one gateway's link to it is too narrow

- **Found by:** a model, by reading; then reproduced in the simulator.
- **Symptom:** That gateway's appends wait ever longer.
- **Cause:** A follower needed reports from most gateways.
- **Fix:** [One gateway suffices](../late-client-reports.md) from a wait of 1 s, and reports only if its link to a follower is much faster.
- **Test:** `NarrowLinkScenarioTest.movesTheHeadBehindOneGateway`.
