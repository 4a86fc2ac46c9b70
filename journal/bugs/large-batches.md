# large-batches (open)

- Symptom: Beside a flood of 7 MB Kafka batches, light clients of another topic have a p99 of 76 to 115 ms, and 273 to 297 ms through Kafka. The target is 100 ms.
- Fixed: The wait in the Kafka listener, the shares by connection, and a bulk window that grew at each new epoch.
- Open: A small batch is synced only after a whole large one, because all logs share one stream. Light Kafka requests probably also wait for the conversion of large batches on the listener's one thread. [The journal](../quotas.md#measurements) has the figures.
- Test: `LargeBatchTest` shows the wait on the disk. `testing/bench/measure-isolation` measures the whole wait.
