# K24 (open)

- Found by: a model's audit.
- Symptom: A plain entry that 1.0.0 stored in `checkpoints` blocks the compaction of its log. The client index never shrinks.
- Cause: Compaction trims a prefix, and must not trim an acknowledged entry that is no checkpoint.
- Why it stays: A copy cannot keep the entry's offset or its ids. That was tried in 8bcfdcaf, and reverted because it breaks P1. The index must keep every client, because P2 detects a retry however late it comes.
- Test: CheckpointStoreTest.compactsLogWithAPlainEntry is expected to fail.
