# Never assign an offset twice

## The problem

Release 1.1.0 assigned offsets again after `accept-data-loss`, an adoption and the re-creation of a topic, and relied on readers to notice: by
fingerprints in Java, by leader epochs in Kafka. A stored plain offset has neither. After a re-creation, `BillingGroupMember` billed 20 of 30 events
without an error, and two tests of `KafkaIT` were expected failures ([K8](bugs/unconfirmed-entries-after-loss.md)).

## An upper bound that survives the disks

| Option | Assessment |
| --- | --- |
| Skip a constant above the recorded commit offset | No protocol, but safety would depend on a rate and on how late reports can be. |
| A reservation for each log, 2^24 ahead, beside its commit offset | It changes every 23 minutes at 6,000 appends a second, so 64 logs would rewrite 300 catalogs every 22 s, or the catalog would lack it. A tombstone needs a copy. |
| **One reservation for each topic, in steps of 10^9** | Chosen. It is a field of the topic's descriptor, so nodes, catalogs and tombstones have it with no further code. It rises every two days at that rate. |

The controllers raise it when a log is within half a step. At 400,000 appends a second on one log that leaves 21 minutes, and a head stops after 3 s
without the controllers anyway. These figures are computed; no run has reached a real step. One simulated seed in four uses steps of 32 to 1,024 instead.
A decimal step shows at a glance that offset 1000000005 is the sixth after a jump.

An adoption cannot know the last reservation, and 1.1.0 made none. Both cases skip 10^11, as an adoption skips epochs.

## The gap

The head appends ordinary gap batches after its marker, so replication, truncation and copies needed no new rule. The epoch becomes active only with the gap.
Otherwise a consumer beyond the survivor's end would get `OFFSET_OUT_OF_RANGE` for a moment, and reset to the end. The gap's end is in the catalog, because
the controllers can be lost between the acceptance and the first sync.

A copied or rebuilt gap does not show whether it replaces entries, so its request ids would count as unknown, and a sole replica would wait for an operator.
The table says which gaps replace none (`LogBounds.listSkippedRanges`).

Every estimate that took offsets for entries was wrong by 10^9: the copy's remaining bytes and so its minimum rate, the pacing of reads, the append rate, lag and previews.

## A deleted name

| Option | Assessment |
| --- | --- |
| Reserve the name for ever | Simplest. But the manual re-creates `checkpoints`, and Kafka's tools and test suites delete and create topics under fixed names. |
| Start at the old log's exact end | It needs a fence and a report from every log before the deletion, which fails when a topic is deleted because its disks are gone. |
| Start above the reservation, and trim the prefix | The trim is asynchronous, so readers would see a start of 0 first, and a search by time would report trimmed entries. |
| **Start above the reservation, and let reads treat it as the start offset** | Chosen. |

The cost is that a program which reads from offset 0 with `read` gets `OFFSET_TRIMMED`, as under retention. Subscriptions from 0 and Kafka consumers continue at the start.
The refusal carries a constant fingerprint, so a position of the deleted topic still gets `HISTORY_CHANGED`.

## Readers

Kafka consumers pass the gap of a lost end, as they passed a lost end before, and still stop at lost entries inside a log. The gateway sends an empty batch, as
compaction leaves, so that an idle consumer commits the offset after the gap. It does so only at the end of the long poll, because a client that ignores the batch would otherwise spin.
A native subscription promises not to skip, so the application must agree in `handleLostEnd`.

## Adoption

The catalog lists no chains, so any lost disk may have been a member. A gap for every log whenever one node is dead would stop all native readers. A log gets one only if
the lost disks could have formed a chain, or if one restarted replica is all that has its last marker. A whole chain that still runs in its epoch needs none.
Restored directories equal those after a power loss, so the operator says `--from-backup`.

## A restore of a whole cluster

A backup shows neither the topics that were created after it nor its own earlier restores; see [backup-offsets](bugs/backup-offsets.md). Only a clock or the operator can tell two restores apart.

| Option | Assessment |
| --- | --- |
| The operator names the offset | Exact, but after a disaster nobody may know it. |
| A random offset | Half of the second restores would continue below the first, where a Kafka consumer resets to the end. |
| The backup's reservation plus the time since the backup | A restore of a newer backup could continue below an earlier restore of an older one. |
| **1,000,000 offsets for each second since 2026, for every log and every later topic** | Chosen (`RestoreOffsets`). It needs no state, so it also fits an empty cluster. The catalog keeps it for later topics. |

A batch counts at most 2^31 offsets, so that gap had 15,300 batches and 611 KB in January 2027 in the simulator, and gains as much each year. A copy fetched one gap batch at a time, and had
not finished after 60 simulated seconds. It now takes a gap as one stripe, in under 1,000 fetches. Two restores also got nearly equal epochs and table versions, which now rise with the seconds too.

## The offset limit

A restored history started at that offset, so its first gap passed it; see [second-restore-offsets](bugs/second-restore-offsets.md). The options were reasoned, not measured.

| Option | Assessment |
| --- | --- |
| A faster clock, or a margin | The first restore uses the same margin, so its gaps still pass it. The stored gap grows with the rate. |
| Refuse gaps until the time has caught up | A re-creation would wait for 17 minutes after a restore, and an adoption for 28 hours. |
| **Keep every reservation at or below that offset** | Chosen. A gap ends at a reservation, so it needs no rule and no wait of its own. |

A cluster that was never restored is 3 * 10^13 below the limit and does not notice it. A restored log starts at the limit, which moves away at 1,000,000 offsets a second.
A reservation rises only if that doubles what the log has left, so an idle topic rewrites the catalogs about ten times until it has a whole step again.
The limit counts milliseconds, or the first append after a restore would wait for the next second.

## Checkpoints

A gap without request ids may have held a write to any register of its log. Every older value is therefore lost, and every absent one, or a group would reset to `latest`.
The registry could tell a new register from a lost one, but usually it is lost in the same event. That state needs an end, or no new reader could ever start. Trimming
to the gap's end is that end: older values stay lost, because their ids outlive the trim, and no new command or format was needed. Compaction waits until then, because its copies would make old values current.

A compaction that was in flight across the loss still did that: its copy landed after the gap, and a load returned the outdated value. No check in the compactor can prevent it, because the append itself
can wait through the loss. A mark in the entry would change stored values. A copy is therefore sent as a conditional group, which no other write of a checkpoint is, and the head refuses it if its predecessor is below the gap's end.

## What failed

- The first version created a topic with an empty reservation, which the next decision raised. That delayed the first append, and shifted every simulated run.
  It has returned, because that delay closes [rolled-back-topic-name](bugs/rolled-back-topic-name.md).
- `LastCopyIsKept` took a truncated, uncommitted gap for the last copy of a committed one (seed 760). Such a gap holds no data, so the check omits it.
- The example's ledger compared `next - count` with its stored offset, which no batch after a jump satisfies.

## What stays

Fingerprints and leader epochs stay. A cluster before its finalization still assigns offsets again, stored logs have such histories, and restored disks can be started as if they were current.

## Details behind docs/membership.md (1.2.0)

### Gaps

Each topic has a **reservation**: no head assigns an offset at or above it. The controllers raise it in steps of 1,000,000,000, whenever a log is within half a step of it,
and nodes store it in their catalogs. A log can therefore continue above every offset that it ever assigned. This needs a [finalized](../docs/operations.md#rolling-restart-and-upgrade) cluster.
No reservation passes the **offset limit**, which is 1,000,000 for each second of cluster time since the start of 2026. A restored [backup](../docs/controllers.md#copies-and-backups) continues there, so its first steps are smaller.

| Event | Next offset |
| --- | --- |
| `accept-data-loss` gives up the end of a log | The reservation |
| An adoption gives up enough disks to have formed a chain. Its preview names the logs. | 100,000,000,000 above the last known reservation, or the offset limit if that is lower |
| An adoption has `--from-backup` | The offset limit, in every log. Later topics start there too. |
| A deleted topic is created again | The deleted topic's reservation, in every log. It is the start offset, so the log has no gap. |

The head appends the gap with its marker, and the epoch is active only once both have committed. It stores a gap again if every copy is damaged.
