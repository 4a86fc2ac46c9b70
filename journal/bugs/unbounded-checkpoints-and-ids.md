# K24 (partly open)

- Found by: a model's audit.
- Symptom: A plain entry that 1.0.0 stored in `checkpoints` blocks the compaction of its log. The client index never shrinks.
- Fixed: The ids that `chainlog append` generates. See [deletion and expiry](../deletion-and-expiry.md).
- Open: The plain entry (`CheckpointStoreTest.compactsLogWithAPlainEntry`). Other client ids that are used once, among them each start of a Kafka producer. `ClientIndexTest.releasesTheSpaceOfTrimmedClients` is expected to fail.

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
fixed size in time refuses every new client. Only an id that says when it ends can be forgotten.

## Why a Kafka producer's id cannot end

Take a log that has forgotten producer P, and two runs. In one, P's first batch was stored, its response was lost, and P retries it. In the
other, P has written only to other partitions and sends that batch for the first time. The state and the request are equal, so the log
either stores a duplicate or refuses a new record.

An expiring id escapes this only if its owner takes a new one when refused. A Kafka producer does not: after `UNKNOWN_PRODUCER_ID` it
raises its epoch under the same id, and resends the same records. So an expiry stops every producer that runs longer, or duplicates.

| Option | Verdict |
| --- | --- |
| Forget after a period of idleness, as Kafka does | It duplicates a retry that outlasts the period. |
| Decide by the record's timestamp | It refuses backfills, and a timestamp in the future still duplicates. |
| The creation time in the producer id | Released ids use all 63 bits at random, so none is free to mark the new kind. Time bits also raise the rate of collisions. |
| A cluster-wide lease for each producer, renewed by its appends | Exact, if a producer that is idle everywhere for the lease's duration may be stopped. It needs a registry that every gateway writes. Not built. |
