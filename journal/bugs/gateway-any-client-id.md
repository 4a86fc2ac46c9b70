# A limited gateway certificate could use any client id

- **Id:** gateway-any-client-id
- **Found by:** A model tester of 1.2.0.
- **Symptom:** Its holder took a request id of a client that never uses gateways.
- **Cause:** A certificate could limit only actions and topics.
- **Fix:** `certificate create --gateway --client-id` limits the client ids too, and the nodes enforce it as for a credential. No default can: the authority does not know which clients use gateways. Among those clients no fix exists with bearer tokens, because a gateway sees them ([gateway-process](../gateway-process.md)).
- **Test:** `CertificateRoleTest.keepsTheScopeOfAGatewayThroughARenewal`.
- **Cost:** None. Nodes of 1.2.0 ignore the limit.
