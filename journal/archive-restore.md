# Restore from the archive, and expiry

## Problem

The archive had every entry, but no command made a cluster from it, and nothing deleted objects. The targets: equal offsets, settings, checkpoints and deduplication,
no copy of entries, no write by a drill, and appends within 60 s. A log of 13 months has 2 million objects. Figures are arithmetic unless the last section has them.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| The mechanism | A new import path in the store, or the recovery of a lost end (archive-adoption.md) | The latter. A restored log is an empty, fenced one with a lost end and a pinned search, so it survives crashes like any recovery. |
| Ids for the first append | Whole blocks, as the refill did: all entries. Each object's id pages: 3 requests for each object, 55 hours at 30 ms. A snapshot of the client index: 4 to 30 GB. | Summaries. About every 16th object is followed by one with each client's highest id and the exact ids since the last. A head needs one summary and the objects after it. The exact ids follow, newest first. |
| When to write a summary | Counting objects needs state, or two listings in each job. | The object's digest decides. The distance is geometric: above 160 objects once in 30,000. |
| Epochs of trimmed entries | The refill finds each by a binary search: 1,000 failovers cost 18 minutes. | A restored log counts them as one. No replica from before exists to compare with. |
| A drill | A second URL for writes needs readers that span two stores. Reusing `set-archive` lets routine automation take production's archive over. | The same URL, read-only until `archive resume`, which also refuses an archive that has grown since the restore. |
| The cluster id | Keeping it spares a restart of clients, but a drill would then accept production's clients. | A new one. Topic ids and log ids stay, because queues and checkpoints refer to them. |
| The checkpoints' end | After a gap, the client treats every checkpoint as lost. | No gap in that topic. The cost: after `--until`, its next history conflicts with the old one, and the next restore needs `--newest-history`. |
| Expiry and ids | The design kept separate id runs, but ids are inside the objects. | The expiry first completes the summaries up to its new start. |
| Nodes that learn of an expiry late | A wait before the deletions is a guess. | A node that misses an object looks for the expiry's marker, and answers `UNAVAILABLE` instead of `ARCHIVE_CORRUPT`. |
| Billing a lost event twice | Only the reader knows what it has processed. | `BillingReader` stores client id and request id with each charge. A Kafka consumer cannot see them. |

## Compacted topics

They could have no archive, so a restore omitted them, and with them the state of Kafka Streams and Connect.

| Option | Verdict |
| --- | --- |
| Archive only the log, and compact again after the restore | It copies every value that a key ever had, allows no expiry, and needs an archive from the first compaction on. |
| A trim offset for each log in the restore's request | It needs no rule for trims, but an expiry must then decode manifests. |
| **Archive both logs like `checkpoints`, and let each trim wait for both** | Chosen. Every footer's trim offset then has its snapshot in the archive, so restore and expiry need no change. |

The snapshot log can be ahead of the restored log, after a crash or with `--until`. Its entries would then appear without their request ids, so the restore ends it at the last snapshot within the log.
Both logs get a gap, which hides the later pages from the next history. The cost: one compaction for each upload interval, and an archive that holds every snapshot until it expires.
The first scenario waited for compactions during unending faults of the store, with compactors that covered as few as two keys. Two of ten seeds did not reach offset 400 in 60 s.
It now waits after the faults have ended. Two cases have memory for all keys, and one has those compactors and a lower offset.
Running ten seeds instead of five then found a defect: a history directory without entries and without an intact document blocked the restore, although a later history had replaced it.
Killing an archiver between two pages of earlier ids leaves one too. Readers now ignore it. One seed ended before a damaged last object was replaced, which a restore must refuse, so the scenario waits for that.

## Wrong guesses

- I left the restored log's three members in its first epoch. The controllers then took an empty one for complete, and a handover made it head before it had aligned: the log was empty. One of 30 seeds found it.
- The footer's trim offset was not a safe start for checkpoints. An object could end before the copies of the compaction whose trim it recorded. Only an object that reaches the log's end records it now.
- A replica asked for ids up to the start of a gap, where no summary ends, and the objects there had expired. Four of 30 seeds found it.
- The request lists every log, and nodes refused it above 16 KiB, at about 100 logs. An admin of all topics may now send 1 MiB. Ratis's 4 MiB for a command then allow about 2,800 logs.
- The gap is 15,000 batches for each log, all in memory until they commit. With 128 logs, two of three nodes with 256 MiB heaps ran out of memory. A gap batch with a 64-bit count
  would remove the cause, but changes the stored format. The controllers now start about one such log for each node at a time (`GapPacer`). Both that and the limit of logs were [replaced](bugs/new-topic-after-restore.md) [later](bugs/restore-log-limit.md).

## Measured

Three nodes, a controller, MinIO and the command shared 3 cores of a machine with a load average of about 40. One run each.
130 logs, one with 218,901 entries of 100 clients in 374 objects, and 101 checkpoints after 218,900 saves: `archive restore --yes` returned after 37 s with `--until`,
and after 40 s for a second restore that followed an expiry. Without the pacing, it did not finish. An archive of months was not built; `ArchiveRestoreTest` checks that the highest ids of a log take under 5% of its bytes.
