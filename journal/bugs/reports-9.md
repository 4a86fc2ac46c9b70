# reports-9

- Found by: a model tester.
- Symptom: Under Kafka load a node with 512 MiB of memory had 526 MiB resident.
- Cause: The heap takes half of the memory, and the rest of the process up to 270 MiB.
- Fix: The behaviour is unchanged. The manual states the minimum of 1 GiB, in which the tester measured 772 MiB.
