# Behind a gateway that is limited to topics, no group started and CreateTopics failed (guards-3 and user-2 of 1.2.0)

- **Found by:** A model tester, on real processes of 1.2.0.
- **Symptom:** The gateway logged `credential does not allow GetStatus`.
- **Cause:** It counts the nodes in the status to choose a chain length. Nodes required `read` on all topics for that, although the documented rights of a gateway include the status.
- **Fix:** Nodes give the status to every gateway. The chain table was no substitute, because it keeps removed nodes.
- **Test:** `GatewayIT.limitsAGatewayToTheScopeOfItsCertificate`.
- **Cost:** None known. A gateway still checks its callers' rights to the status.
