# One Kafka group on 2,048 logs stopped the cluster

- **Id:** limits-1
- **Found by:** A model tester of 1.2.0.
- **Symptom:** No record arrived in a minute, other topics waited 29 to 43 s, and a node with 1 GiB of heap exited.
- **Cause:** Each load of a checkpoint confirmed its log id with a `GetTopic` of its own, whose answer has every route: N logs cost N² routes.
- **Fix:** `QueryCoalescer`: the callers of `getRoutes` share the next query of their client. None joins a query in flight, whose answer could precede a re-creation that the caller has seen. The next query starts when the last one ends, or after 250 ms. `GetRoute` would be smaller, but it confirms only that an id exists, and the sharing also covers the other callers, such as an atomic HTTP batch.
- **Test:** `TopicGenerationTest.sharesLookupsButNoneThatStartedBeforeTheCall`: 1,001 calls send two queries.
- **Rerun:** `kafka_group_start_floods_nodes.py` holds: on three cores shared with another script, all records arrived in 36 s, and another topic waited 1.9 s.
- **Cost:** A concurrent caller waits for up to one more round trip.
