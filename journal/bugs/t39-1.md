# t39-1: a kafkajs pattern consumer cannot connect again at a node that is cut off (open)

- **Found by:** A model tester. The fix of [t35-2](t35-2.md) caused it, and stays because that bug was silent.
- **Symptom:** `disconnect`, `connect` and `subscribe` failed with a closed connection, in 6 of 6 consumers.
- **Cause:** kafkajs sends no ApiVersions then, so its bootstrap request equals one that resolves a pattern.
- **Open:** It is a case of [kafkajs-isolated-node](kafkajs-isolated-node.md), and has no test of its own.
