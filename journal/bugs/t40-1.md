# t40-1: no kafkajs pattern consumer starts while all controllers are down (open)

- **Found by:** A model tester. The fix of [t39-2](t39-2.md) caused it, and stays because that bug was silent.
- **Symptom:** `subscribe` threw a `TypeError` in 6 of 6 consumers. Running consumers and those of named topics read on.
- **Cause:** A node cannot tell this outage from the loss of its own link, so every node closes the connection.
- **Not tried:** Asking the other nodes whether any has a newer table.
- **Test:** `KafkaProtocolIT.resolvesAPatternOfKafkaJsWhileAllControllersAreDown` is expected to fail.
