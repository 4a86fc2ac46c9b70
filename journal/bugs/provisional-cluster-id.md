# known-12, upgrade-7: the id of emptied controllers ended readers and blocked the adoption

- **Found by:** model testers, on real processes. It was listed as [gateway-before-adoption](gateway-before-adoption.md).
- **Symptom:** An empty node or a gateway joined controllers that had lost their disks. Readers ended with `HISTORY_CHANGED`, the gateway exited at the adoption, and commands failed with "the bootstrap addresses span two clusters".
- **Cause:** Such controllers draw a new cluster id, and everything took it for that of another cluster.
- **Fix:** A subscription ends only once the other cluster answers a topic lookup, which one that has never had a log does not. A gateway changes its id until then. A halted leader tells an empty node the id that an adoption would take, and the node greets clients with it.
- **Rejected:** Withholding the id until the first topic. Released clients use no server without one, so they could not create that topic.
- **Second fix:** The first gave the provisional id to a restarted spare of the original cluster too. A model tester found that.
- **Test:** `GatewayAdoptionScenarioTest` and `ClusterIdChangeIT`.
- **Cost:** One more connection before a subscription ends for another cluster. Clients of 1.2.0 still end early.
