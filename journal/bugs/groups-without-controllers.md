# groups-without-controllers: no group member starts while the controllers are down (partly open)

- **Found by:** A model tester, as a lead; repeated with Java's client and librdkafka.
- **Symptom:** A new member received nothing until the controllers returned, although reads worked.
- **Cause:** Groups had no coordinator, and an assignment had to be appended before any member learnt it.
- **Fix:** After 45 s, a node whose replicas pass the read barrier coordinates from its last table. It refuses commits, and stores the membership when the controllers return. If it fails earlier, the members join again.
- **Failed attempt:** Without the 45 s, a running librdkafka member's synchronous commit failed after 0.3 s of a 20 s outage, which it otherwise outlasts.
- **Still open:** Those 45 s. A group with a static member does not rebalance, because the next coordinator would fence an unstored one, which is fatal to it. The cluster's first group cannot create `checkpoints`.
- **Test:** `KafkaGroupIT.startsAMemberWithoutTheControllersAndStoresItAfterwards`. Seen to fail without the fix. `findsACoordinatorAsSoonAsTheControllersAreDown` is expected to fail.
- **Rerun:** In an outage of 65 s, a new librdkafka member read every record, and committed afterwards.
- **Cost:** A rebalance during the outage delivers again what was read since the last commit. Up to 16 queries a second on each node.
