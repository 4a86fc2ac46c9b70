# The disk queue, request ids, positions and checkpoints

The alternatives were decided by argument; only the chosen designs were built.

## Request ids

Release 1.0.0 started automatic ids at the time in microseconds, and made a queued event's byte position its id. Both assumed
that one process owns a client id and that a directory only moves forward. Two live clients acknowledged 40,000 appends and
stored 38,000. A queue restored from a backup gave new events old ids.

| Option | Verdict |
| --- | --- |
| Fence the older process | Needs a round trip before the first id, which an offline queue cannot make. |
| Random blocks alone | A collision stays silent when the payloads are equal, as repeated scans are. |
| Random blocks, and a random producer id in each entry | Chosen. It costs 17 bytes an entry. The same test stores 40,000 of 40,000. |

After a collision a queued event needs a new id that survives a restart. Rewriting its record needs a sync and a recovery rule.
Instead the alternate id is a function of the record: a restarted queue meets the same refusal and computes the same id.

## The queue with one unavailable log

One window over the journal stopped every log behind the first unanswered event. A file for each log is impossible offline, where
the log count is unknown. So each log has its own read position in the one journal, and the reader serves the lowest first, which
merges the positions again. The first design stopped there and was wrong: no segment is ever complete while one log waits, so the
queue still filled with events that it had sent. Segments are now rewritten without them, once they exceed 2 MiB and an eighth of the
pending bytes. That also made a stored position for each log unnecessary, because a restart resends at most that much.

The record of delivery is not synced, because losing it only causes resends that the log deduplicates.

## A topic that is created again

The queue sent by name, so a new topic received the events of a deleted one. A topic id in each record is impossible offline. Instead the
file `topics` holds the last id of each name, and the position from which events belong to it. Each append names the expected layout,
because a check before the append races with the client's own resolution. An event whose topic is in doubt is kept as undeliverable.

## Positions

An epoch cannot identify a history, because a restore issues it again. A topic id does not change with an accepted data loss, and can
change in an adoption that keeps every entry. The fingerprint of the previous entry covers all three cases and needs no server state, so
it is all that a position adds to its offset. A subscription starts one entry early and compares it in the same stream, which leaves no
time between the check and the read.

## Checkpoints

| Option | Verdict |
| --- | --- |
| In the controllers' table | Every reader would add Raft writes. |
| The offset as the request id | One query loads it, but it can never move back. |
| A table on the head that validates saves | It must be loaded at each failover and held in memory. It cannot see the end of another log, and would refuse the rewinds of a 1.0.0 client. |
| The value of the highest request id, written with the next id | Chosen. Deduplication makes that a compare-and-set, so the client can fence. |

Compaction uses the same compare-and-set to copy each current value, and therefore needs no lock or leadership. With 192,000
checkpoints on a local cluster of three nodes (one run, on a shared machine), saving took 9.8 s and `checkpoint list` 6.2 s. In 1.0.0
the listing failed, because it made four concurrent requests for each checkpoint.

## Details behind docs/java-client.md (1.2.0)

### Positions

If the log holds another entry there, or ends earlier, the subscription fails with `HISTORY_CHANGED`. Running subscriptions and
checkpoints do the same, and so does a subscription whose members' addresses all belong to another cluster, or whose cluster was restored
to a backup from before an adoption. Create a new client then. For a program that uses `read`,
`findPosition` returns the first position, and `checkPosition` makes the comparison.

A trim keeps the fingerprint of its last entry. A position that follows a lost range, or a trim of a release before 1.1.0, cannot be compared. Subscriptions and
`checkPosition` then fail with `OFFSET_LOST` or `OFFSET_TRIMMED`. Continue at the plain offset then.

After an operator has given up the end of a log, a subscription ends at the gap with `OFFSET_LOST`. To continue after it, return true from
`SubscriptionListener.handleLostEnd`. `getOffsetRange` lists the gaps, and `LogRange.countEntries` omits them.

### Checkpoints

A checkpoint moves only when you save it, so a crash repeats entries and never loses one. `close` waits for saves, and a
failed save is logged as well as returned. `loadOffset` and `saveOffset` take plain offsets. Such a save notices reused offsets only
if the position that the store last loaded or saved is among them.

`deleteCheckpoint(name, log)` deletes one checkpoint. `deleteReader(name)` deletes all of that name, also in deleted topics, and its Kafka
consumer group; it fails while that group has members. Compaction then removes their entries.

| Failure | Cause |
| --- | --- |
| `OFFSET_OUT_OF_RANGE` | The offset to save is past the end of the log. |
| `STALE_CHECKPOINT` | The save would undo a higher offset, a rewind, a reset or a deletion that this store had not loaded when you called it. Another instance has taken over: stop, or load again. For a store without a load, every earlier rewind or reset counts. |
| `HISTORY_CHANGED` | The checkpoint that was loaded, or last saved, belongs to an [abandoned history](../docs/java-client.md#positions). `resetOffset` or `checkpoint set` chooses where to continue. |
| `REQUEST_EXPIRED`, `REQUEST_UNDECIDABLE` | An operator gave up the checkpoint's newest value, and `listStatuses` reports `isLost`. Reset it. If request ids were lost too, as with the end of a log, this holds for every checkpoint of that log, also an absent one; see the [runbook](../docs/operations.md#runbook). |

Checkpoints are entries of the topic `checkpoints`, which you create once with at least two logs. The controller refuses
retention and trims on it. Instead, the head of each log copies the current values and trims the rest, once the log exceeds twice
their number by 10,000 entries. The topic refuses any other entry as `INVALID_ARGUMENT`. One that release 1.0.0 stored keeps its offset,
so its log is not compacted and an alert fires. To remove it, stop the readers, save `checkpoint list --json`, delete and create the topic, and `checkpoint set` each offset.
A listing fails with `OVERLOADED` above one checkpoint for each KiB of heap, or if the metadata that it returns exceeds an eighth of the heap.
On a secured cluster, saving `alerts` needs `append` and `read` on that topic for the client ids `alerts:*`.
`runtime.createClient(id, credential)` gives the store a credential of its own. The runtime's credential looks up log ids, so it
must cover the topic of each checkpoint that is loaded, saved or listed. Positions are verified if either credential can read that topic.

A checkpoint applies only to the log name and log id for which it was saved. If a [controller restore](../docs/controllers.md) lets a
new topic take a former name, that topic starts without checkpoints, and `listCheckpoints` omits the former ones. A store that
has used the former log fails with `UNKNOWN_TOPIC`; create a new store and load the offset again.
