# Restart, index and deduplication state of a 2 TB log

All figures: `ScaleBenchmark` (storage tests), the store alone, on one 32-core AMD EPYC virtual machine with one virtual disk and
ext4, synced. The machine was shared (load average 12 to 55).

## Problem

A 2 TB log has two billion entries, and any request id may be retried. Restart must take under 3 s and a node must fit 250 MiB.

## Choices

- **One index for each data file, not one for each log.** It derives from one file, so a damaged index, a damaged data file and a
  mostly dead file all get the same repair: scan the file and move what is live. The price is one segment in memory for each log in
  each file: 8,192 for one log of 2 TB. By arithmetic, 32 logs that share 2 TB need about 25 MB, and 32 logs of 2 TB each on one
  node would not fit. A paged per-log tree avoids that, but needs its own insertion, repair and garbage collection. It was not built.
- **A checkpoint ends the data file.** No file is half indexed, and recovery replays whole files.
- **Hints, not keys.** A request costs 16 bytes on disk and no memory. A hit is verified by reading the entry, so truncation, trimming
  and deletion never have to remove a hint. There are no Bloom filters, because they grow with the entries.
- **Mirrored checkpoint and client files.** An older checkpoint would need the files that it refers to, and trimmed request ids
  cannot be rebuilt from the log.

## Results

One log, 20,000 clients, 16-byte payloads, and data files of about 1.5 MB so that the file count is that of a 2 TB log. Three
restarts each, with the page cache dropped, `-Xmx128m` and SerialGC.

| | 30 million entries | 300 million entries |
| --- | --- | --- |
| Data files | 830 | 8,236 |
| Start of the JVM to writable | 0.57 to 0.67 s | 0.81 to 1.01 s |
| Resident memory then | 97 to 101 MiB | 104 MiB |
| After lookups, a replay and a copy | 192 to 204 MiB | 197 to 199 MiB |
| Open descriptors, at most | 84 | 84 |
| Cold point read, p50 | 0.5 ms | 0.4 to 0.6 ms |
| Retry of the first request, as the JVM's first lookup | 31 to 52 ms | 75 to 138 ms |
| Retry of a random request, p50 | 1.5 to 2.0 ms | 2.0 to 2.2 ms |
| Misses per second, 256 at a time, hints mostly not cached | 26,000 to 43,000 | 2,700 to 2,900 |

The second column is after the merges had caught up; see below. These small files leave little to replay. With 256 MiB files of
1 KB entries the restart took 0.5 to 1.1 s, and up to 2.2 s while the disk was busier. With 1 million entries, whose hints fit the page
cache, there were 385,000 to 745,000 misses a second. Extrapolated to two billion entries: the same restart and memory, because the
file count is the same, and 32 GB of hints in one or two more levels.

## What went wrong

**One million clients restarted in 4.1 s.** Recovery merged up to 16 files of changes and then wrote all clients again. The files are now
replaced once they hold twice as many items as there are clients, and recovery writes only what changed: 1.3 s, with 10 million
entries. One run each, and the second had less competition for the disk.

**Merges fall behind an ingest of 3 to 4 million entries a second.** The 300 million build ended with 141 hint files. A retry then took
12 to 14 ms and there were about 500 misses a second. The guess was that many concurrent merges of four files starved each other.
One merge for each size, with a fan-in of up to 32 (`c6f93c3`), did not help: a build that was a quarter faster ended with 455 files.
The background lane simply merges fewer hints than that rate needs. After the ingest the count fell to 7 in about 75 s of
running time. The change stays because it bounds the open merges. The rate is 500 times that of a log of the target deployment, but a copy of a
log of tiny entries can approach it, and lookups are slower until the merges catch up. Answers stay exact.

## Tests that can fail

Fourteen defects were planted one at a time, and the module's tests caught each: no sync of the stream, of a copy file, or of what
recovery keeps; no directory sync for a new stream file, before a checkpoint or after one; a checkpoint ahead of the stream's sync;
writes before the first checkpoint; a truncation that keeps a running sync; eviction of an unsynced batch; frozen hints not searched;
a merge that drops a shared log tag; a deleted log that keeps its clients; and a torn write taken as damage.

Jazzer found nothing in 1,322,343 trim state pages (30 s) or in 104,303 edited directories (120 s). It cannot forge checksums, so the
second run tests detection and recovery, not the decoders behind a valid checksum.

## Damage to a hint file

One flipped bit in any hint file dropped all of them. The node then read every log again, and none of its replicas could be head
meanwhile. The options were compared by reasoning, not measured.

| Option | Assessment |
| --- | --- |
| Record each file's offset ranges, and read only those | Damage hits a file in proportion to its size, and the largest file covers most of the data. |
| Mirror the files | Doubles the writes of every merge. |
| One parity page for 128 pages | Chosen. It adds 0.8% to a large file, and restores a page with a read of 512 KiB. |

A deleted file, or two damaged pages of one group, still cause the full rebuild.

## Details behind docs/storage-format.md (1.2.0)

### Files

| Kind | Holds | If it is damaged or deleted |
| --- | --- | --- |
| `stream.data` | The ordered changes to the ends of all logs | The affected batches are copied from a peer; see [Unreadable data](../docs/storage-format.md#unreadable-data) |
| `copy.data` | Batches copied from a peer or moved by compaction | The same |
| `stream.index`, `copy.index` | The location of each batch in the data file of that number | The data file is scanned and rewritten |
| `hints` | Sorted hashes of request ids, with offsets | A parity page restores one page of 128, and the scrub rewrites the file. After more damage, all hints are rebuilt from the logs |
| `ids`, `ids.mirror` | The [client index](../docs/storage-format.md#client-index) | The other copy is used. Without both, the logs are read again and a peer supplies the ids of trimmed entries |
| `checkpoint`, `checkpoint.mirror` | The cluster id, the node id, the state of every log, and the list of all other files | The other copy is used. Without both, the node starts empty under a new storage id and keeps the old files for a [rebuild](../docs/storage-format.md#rebuilding-a-lost-checkpoint) |
| `space-reserve` | Nothing. It allocates half of the stored bytes, from 16 to 512 MiB | It is created again |
| `catalog-reserve` | Nothing. A failed write of the [catalog](../docs/controllers.md#rebuild-the-table-from-the-nodes) releases its 1 MiB | It is created again |
| `shutdown` | The processes that were shut down on this directory, and the last synced position of each log | A start counts as one [after a crash](../docs/membership.md#sole-members) |
| `lock`, `direct-io-probe` | Nothing. A node locks one, and tests for direct I/O on the other | It is created again |

While hints or ids are rebuilt, a replica asks the other holders about the requests that it cannot decide.
A hint file mixes all logs and does not record its offsets, so **one deleted hint file makes the node read all its logs again**.
The rebuild resumes after a restart. It has one read of 512 KiB in flight for each log, and is not paced.

### Index and hint files

A *run* is the rows of consecutive batches of one log. In memory a log is a list of *segments*, each a window on a run, usually
one for each data file. Committed offsets that no segment holds are the log's *missing ranges*. A read finds the
segment in memory, searches its rows by interpolation, and reads batches within 32 KiB of each other with one request. Up to 16
threads issue the requests concurrently.

A **hint** is a key and an offset. The key is 47 bits of a hash of log id, client id and request id, followed by the low 16
bits of the log id. Recent hints are in memory, and each checkpoint writes them as one sorted file. Four to 32 files of similar
size are merged into one of at most a quarter of all hints, which drops the hints of trimmed entries and deleted logs. When such stale
hints exceed an eighth of the live ones, the files with that share are rewritten. A lookup reads the entry behind each
matching hint, so a stale or colliding hint only costs a read. Hints are searched only for the offset of a retry.
