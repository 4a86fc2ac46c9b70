# K24 (open)

- Found by: a model's audit.
- Symptom: A plain entry that 1.0.0 stored in `checkpoints` blocks the compaction of its log. The client index never shrinks.
- Cause: Compaction trims a prefix, and must not trim an acknowledged entry that is no checkpoint.
- Tests: CheckpointStoreTest.compactsLogWithAPlainEntry and ClientIndexTest.releasesTheSpaceOfTrimmedClients are expected to fail.

## Why the log grows

P1 keeps the plain entry at its offset, and P3 allows no gap after it, so every later entry stays. That leaves these ways to bound the log:

| Way | Result |
| --- | --- |
| Move the entry | Tried in 8bcfdcaf and reverted: a copy cannot keep the offset or the ids, which breaks P1. |
| Replace the obsolete values after it by gaps | It breaks P3, and a reader of the plain entries would get `OFFSET_LOST` although no operator gave anything up. With gaps from `accept-data-loss` in a topic of one log, `checkpoint list` of 1.0.0 failed on real processes. |
| Store the registers in another log | Released clients compute the log from the client id, so they would load former values. |
| Trim the entry | It breaks P1: only retention or an operator's trim may remove an entry, and this topic has neither. |
| Refuse further saves | It stops the readers. |

## Why the index grows

P2 refuses the retry of a trimmed entry however late it comes, and admits every new id. The index must therefore tell any two sets of
client ids apart, which takes at least log2(C(u, n)) bits for n of u possible ids. Forgetting a client admits a duplicate, and a filter of
fixed size in time refuses every new client.
