# gateway-before-adoption: A gateway takes the cluster id of empty controllers that have a new node

- **Found by:** the analysis of [seed 89480731](seeds-before-1.2.md), whose fix covers only controllers without nodes.
- **Symptom:** The controllers have lost their disks, and a new, empty node joins them. A gateway starts before the adoption. Its readers end with `HISTORY_CHANGED`, although the adoption restores the cluster id and every entry. In the test, a reader that knows the old id ends even before the adoption.
- **Cause:** A gateway has no disk, so `TableFollower` takes the id of the first table that lists a node. Such controllers look like a new cluster. `LogSubscription` ends once all addresses of its log answer with another id than the client's.
- **Not tried:** An option that gives a gateway its expected cluster id, or a file in which it keeps that id.
- **Test:** `GatewayAdoptionScenarioTest.continuesSubscriptionIfAnEmptyNodeHasJoinedEmptyControllers` is expected to fail, and does so in all 10 seeds. Without the new node, it passes in all 10.
- **Fixed** in 1.3.0; see [provisional-cluster-id](provisional-cluster-id.md).
