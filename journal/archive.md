# The archive's upload and format

## Problem

An offset is promised for ever, the disks hold days, and a trim was final. The targets for one archiver were 400 MB/s in 1 GiB, at most 40 s of lag,
and a search for one key that reads under 1% of its time range. The format also had to serve reads through nodes, late retries and a restore, which are not built.

## Decisions

Only the last section is measured. The other figures are arithmetic.

| Question | Options | Choice |
| --- | --- | --- |
| Where entries wait | An open object for each log needs 64 x 64 MiB. Closing objects early to fit 1 GiB gives about 8 MiB each and fails with thousands of logs. A spool on disk adds 400 MB/s of writes, and state. Multipart uploads need 5 MiB a log and leave orphans. | They wait in the log. A worker subscribes when the oldest entry is about 15 s old. Memory depends only on the 16 workers. The cost: nodes serve these reads from disk and not from their batch cache. Its effect on append latency is not measured. |
| Two archivers | A lease in the controllers, or racing conditional writes | Races, made rare by a random threshold for each archiver and log. The loser ends its job. |
| Key search | One Bloom filter for each object: a parcel with an event a minute hits a third of the objects, which are then read whole. One for each block: all are read, 0.1% of the raw bytes and 0.6% after a compression of 5. | A paged table from key hash to block. A lookup reads one page of 4 KB. |
| Request ids | Hourly runs as separate objects need a second contiguous sequence, verified before each trim. | A sorted run inside each object. Merged runs can be derived later. Ids that were trimmed before archiving began are not exported; the nodes keep them. |
| Checkpoints | Snapshots of current values need a second format, and knowledge of every register type. | The topic is archived like any other, and compaction trims only what is archived. Each footer has the trim offset, from which a restore must replay. |
| Histories | Trusting the controllers' record fails after an adoption, which loses it. | The archiver derives the fork from the store and the log's fingerprints. The record only counts in its own history, so adoption and loss needed no change. |
| Which history a reader gets | The newest one silently serves a copy of the cluster. | The newest if it has the last entry of all others, else an error. |
| Discarding unarchived entries | A flag on each destructive command | `set-archive none`. A deletion is refused even for a complete archive, because the controllers learn commits a poll late. |

## Wrong guesses

- I first let a history exist only through its objects. A reader who names production's history would then get a copy's entries in each log that production had left idle. Every history now has a document.
- Accepting an object whose last offset is lost in the log would link to a history that differs before the gap, and allow a trim of unarchived entries. The comparison continues below the gap.
- `--reverify` first reset the start offsets, which would have excused a missing object.
- The first scanner opened the last object, so its damage blocked reads of all earlier ones.
- I expected 4 to 5 s of CPU time for each GB. SHA-256 takes 0.9 s (twice), compression 1.6 s and decompression 0.2 s in a loop on one buffer. The process takes three times that sum; see below.

## Measured

**On a loaded machine**: 3 virtual cores of an AMD EPYC, shared by the archiver, three nodes, a controller and MinIO, with a load average of 74 to 97 on its 32 cores.
A backlog of incompressible 1 KB entries in 64 logs on chains of one, with a million keys, on a synced virtual disk. One run each, so differences are indications only.

| Archiver | Store | GB | MB/s | CPU s/GB | Peak RSS, MiB |
| --- | --- | --- | --- | --- | --- |
| 32 MiB objects, G1 with 768 MiB; new process | Directory | 3.2 | 51 | 25 | 1,058 |
| The same; new process | MinIO over HTTP | 3.2 | 41 | 33 | 1,016 |
| 16 MiB objects, two copies fewer, parallel collector with 640 MiB; new process | Directory | 2.2 | 52 | 22 | 864 |
| That process again | Directory | 2.2 | 75 | 15 | 872 |
| That process again, first use of the SDK | MinIO over HTTP | 2.2 | 40 | 31 | 914 |

The first variant exceeded 1 GiB and had full collections, so the second is kept. Its three changes were not measured separately.
**400 MB/s is not shown.** At these costs it needs 6 cores for a directory and about 12 for S3. The lag at 150,000 appends/s is not measured.
Of the 15 s, the upload threads take 10, the collector 2.4 and the client 1.8. Untried: reused buffers in the read-back, which allocates the data three times, and unsigned payloads over HTTPS.

A search for a key with two hits among 140,000 entries reads under 1% of their bytes (`ArchiveReadTest`).
The mutations `trim-before-archive` and `report-unverified-object` failed 51 and 1 of 60 seeds with an archive. The damage to writes was made six times as likely afterwards.
