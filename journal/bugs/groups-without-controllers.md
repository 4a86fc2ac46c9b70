# groups-without-controllers: no group member starts while the controllers are down (partly open)

- **Found by:** A model tester, as a lead; repeated with Java's client and librdkafka.
- **Symptom:** A new member received nothing until the controllers returned, although reads worked.
- **Cause:** Groups had no coordinator, and an assignment had to be appended before any member learnt it.
- **Fix:** A node whose replicas pass the read barrier coordinates from its last table. It refuses commits, and stores the membership when the controllers return. If it fails earlier, the members join again, static ones too (see t23-5).
- **librdkafka:** It fails a refused commit after 0.3 s, so its commits are held for the first 45 s, and renew the session meanwhile. An earlier fix left all groups without a coordinator for that time. A model tester found that kafkajs then ended for good (t23-3), and that ListGroups returned no groups (t23-4).
- **Still open:** The cluster's first group cannot create `checkpoints`. A node without the controllers cannot tell that no such topic exists, so it could report a committed offset as absent.
- **Test:** `KafkaGroupIT.startsAMemberWithoutTheControllersAndStoresItAfterwards`, `findsACoordinatorAsSoonAsTheControllersAreDown`, `listsGroupsWithoutTheControllers` and `holdsACommitOfLibrdkafkaUntilTheControllersReturn`. Seen to fail without the fix. `findsACoordinatorForTheFirstGroupWithoutTheControllers` is expected to fail.
- **Rerun:** 5 s into an outage, new members of six clients read within 2 s, and rebalanced. A synchronous commit of librdkafka outlasted an outage of 20 s. The scripts of t23-3 and t23-4 pass.
- **Cost:** A rebalance during the outage delivers again what was read since the last commit. Up to 16 queries a second on each node.
