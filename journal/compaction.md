# Compaction by key

## Problem

Streams, Connect and MirrorMaker create topics with `cleanup.policy=compact`, and 1.1.0 refused them. A prototype that accepted the config and kept everything
ran the tools, but a changelog and the time to restore it then grow without bound. Removal in place contradicts P1 to P3, on which copies, repair, deduplication and every reader rely.

## Options

None but the last was built, so there are no comparative numbers.

| Option | Why not |
| --- | --- |
| Each replica rewrites its batches | A batch is immutable and identical on every member. Copies take stripes from several holders, which would have compacted to different points: one could supply a value whose tombstone another has dropped. It changes storage for every topic. |
| Copy live entries to the end and trim, as `CheckpointCompactor` does | The latest entry changes its offset, tailing consumers get it again, and the head would need a compare-and-set by key. |
| Snapshots in an object store, like the archive | Connect would need a bucket. |
| Snapshot entries in the log itself | One failure domain and no second topic, but every read path must filter them, old clients would deliver them, and an idle group would show lag. |
| **Snapshots in a companion log** | Chosen. Both logs are ordinary, so replication, storage and repair do not change. It doubles the topic's logs, and each compaction rewrites the whole snapshot, as Kafka's cleaner does. |

## Decisions

- **One writer without a lock.** A page's request id is the offset at which its writer expects it, so deduplication is the compare-and-set. A snapshot starts at the end of the state from which it was derived; a paused compactor therefore cannot commit an older snapshot over a newer one.
- **No pointer in the controllers.** Every page repeats the last complete manifest, so a restore or an adoption of the table cannot lose it. One command trims both logs.
- **A stream of bytes, not an entry for each entry.** A kept entry plus its offset can exceed `max-payload`.
- **The client merges.** The node answers `OFFSET_TRIMMED` with a marker, and reports the log's first offset as its start. With the physical start, a client of 1.1.0 that reads "from the start" would silently miss all compacted keys.
- **The last mapped entry stays in the log.** My first design let a read return nothing below the end of the log, after trailing tombstones had expired. Every reader loop, in four interfaces, would have needed a case for that.
- **A tombstone's retention starts at the compaction after the trim of its values.** Counted from its append, a small log that is first compacted after a week drops value and tombstone together, one second after a reader saw the value. Counted from the snapshot's commit, a delayed trim does the same.
  The cost is that a tombstone stays up to twice as long. [Every member must confirm the trim](bugs/tombstone-and-isolated-member.md).
- **`min.compaction.lag.ms` is 5 minutes, not Kafka's 0.** Kafka never compacts its active segment. Here a compacted entry's retry gets `REQUEST_EXPIRED` instead of its offset, and librdkafka retries for 5 minutes.
- **The policy is fixed at creation.** A log that retention has already trimmed could not be told from one whose snapshot is lost.

## What the tests found

The simulator's first failures were in its own checks: it had no rule for `FindSizeBoundary`, and P9 assumed that no lost end leaves a gap.

The first run on real processes compacted once and then never again. I had assumed that a trim is exact, but the store keeps the whole batch at the trim offset, so the compactor waited for ever to see its trim.
The simulator had missed it, because its one writer made batches of one entry; it now has three. A compacted log now starts at the table's trim offset. The same assumption had made DeleteRecords inside a batch time out.

Two of 400 further seeds timed out, because the test restarted no node whose graceful stop ended after the faults. With a supervisor, as in the random runs, 1,000 seeds pass.
`remove-tombstone-with-its-value` fails 32 of the 50 scenario runs, and `append-snapshot-of-outdated-state` 3.

## Measured

One run on three shared cores, through a gateway, while a node was killed every 10 s: librdkafka wrote 2,000,000 records of 200 bytes to 100,000 skewed keys in two logs, 5% of them tombstones.
Each restore equalled the acknowledged state.

| Restore | Records | Time |
| --- | --- | --- |
| At the end of the load | 1,886,068 | 16.3 s |
| 15 s later | 99,823 | 1.7 s |
| After the tombstones had expired | 94,886 | 1.4 s |

A replica then held 30.6 MB, for 400 MB of values. On these cores the compactor did not keep up with 62,000 records a second; its own rate is not measured.
