# large-batches (open)

- Symptom: Beside a flood of 7 MB Kafka batches, light clients of another topic have a p99 of 0.4 to 1.3 s. The target is 100 ms.
- Fixed: The wait in the Kafka listener, and the shares by connection.
- Open: The wait behind large batches in the chain and on the disk. [The journal](../quotas.md#measurements) has the figures, the probable causes and one failed attempt.
- Test: `testing/bench/measure-isolation`. It is a speed target, so the build has none.
