# Java's client stayed at a broker that had lost the nodes and the controllers

- **Found by:** Model testers, as groups that waited behind such a gateway.
- **Cause:** The broker closed the connection at each Metadata request. The client reconnects to its last known leader before each retry, and sends Metadata on a connection that is open or opening, so it asked no other broker.
- **Fix:** A broker that can serve nothing closes the connection of Java's client at ApiVersions. That counts as a failed connection, with a backoff in which the client asks another broker.
- **Test:** `KafkaProtocolIT.refusesTheHandshakeOfJavasClientOnlyWhileNoLogAnswers`. Seen to fail without the fix.
- **Rerun:** With a gateway cut off from both (`--control` of gateways-3), no group or producer waited over 4.1 s.
- **Cost:** Without the controllers, each new connection of that client costs a node up to 16 range queries. If none of those logs answers within 1 s, the node refuses it although another of its logs may be readable.
