# t40-1: no kafkajs pattern consumer starts while all controllers are down (open)

- **Found by:** A model tester. The fix of [t39-2](t39-2.md) caused it, and stays because that bug was silent.
- **Symptom:** `subscribe` threw a `TypeError` in 6 of 6 consumers. Running consumers and those of named topics read on.
- **Cause:** A node cannot tell this outage from the loss of its own link, so every node closes the connection.
- **Considered:** Asking the other nodes for a newer table. A creation is confirmed before any fixed share of the nodes knows it, and a chain can have one member, so only an answer from every node proves that no topic with records is missing. That needs a new request, and fails whenever one node is down. The present failure is reported, so it was not built.
- **Test:** `KafkaProtocolIT.resolvesAPatternOfKafkaJsWhileAllControllersAreDown` is expected to fail.
