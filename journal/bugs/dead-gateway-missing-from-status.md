# Status claimed health with every gateway dead (status-page-1 of 1.2.0)

- **Found by:** a model tester.
- **Symptom:** A killed gateway left the list, and nothing named it.
- **Cause:** The controllers kept nothing about a gateway that had stopped polling.
- **Fix:** The leader warns of a gateway that has ended without announcing its stop, until it or another one starts, or for a day. A stopping gateway waits up to 1 s for its removal from the list.
- **Test:** `GatewayCommandIT`, and `GatewayLinkScenarioTest.warnsOfAGatewayThatHasEndedWithoutAStopUntilItIsReplaced`.
- **Cost:** The record is in the memory of the leader, so a new leader does not know of earlier losses.
