# Reads and recovery from the archive

## Problem

Only the command line read the archive, so the nodes had to keep everything that a reader or a late retry might need. `accept-data-loss` ignored it:
it gave up entries that the archive had, a resent request was appended again, and `read --archive` printed both.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Which history a node reads | Deriving it from the replica's epochs needs no controller state, but a rebuilt replica's epochs are inexact. Publishing the archived offset changes the chain table at every upload. | The table has only the id of the last verified history. Everything below the trim offset is in it. |
| Memory | A cursor for each reader holds memory while its reader stalls, and gives Kafka's fetches nothing. | One cache of 2 MiB runs, with a prefetch that doubles for a sequential reader. A subscription keeps no batch. |
| A tailing reader of an idle, fully trimmed log | It compares the entry before its position, which would need the store. A fingerprint in `UNAVAILABLE` needs a change of every client. | The last archived entry is never trimmed. |
| A bad object | `UNAVAILABLE`, as the design said, makes a subscription retry silently for ever. | A final `ARCHIVE_CORRUPT`, after one repetition of the read. |
| Kafka | A timeout for cold reads delays the other partitions by that timeout, and leaves a retrying read behind for each fetch. | The gateway keeps a cold read across fetches, and a partition has entries only once it is complete. |
| A late retry | Merged id runs would be a second format. A scan of 13 months reads 2 million objects. | The client's last match, then a binary search, then a scan in steps of 16 objects that ends when nobody retries. |
| A lost end | Appending the archived batches again leaves an epoch inactive for hours. A gap that is backed by the archive needs the ids on every replica, and a third kind of gap. | The reference skips to the archived offset with the archive's epochs. The rest is the ordinary copy of a missing range. |
| Entries that are archived and given up all the same | An upload may be unreported, and an adoption knows no archived offset. Forking before them is impossible if their object straddles the trim offset. | The next history lists the offsets with lost ids, and every reader treats them as a gap. |

## Two wrong answers, found later

| Symptom | Cause | Options | Choice |
| --- | --- | --- | --- |
| A retry got `REQUEST_EXPIRED` for a missing or damaged object, also after its repair | The scan counted an unreadable object, and a hole between two objects, as searched. Every search result was cached until its eviction. | Failing at the first bad object blocks the retries of all older ones. `ARCHIVE_CORRUPT` is final, and the client would give up a request that is in the log. | Only intact objects count as searched, and the next pass tries the others again. Until then the answer is `UNAVAILABLE`. Accepted losses are not searched. The results of all searches expire after 10 s, since those for epochs and object starts skip bad objects too. |
| `read --archive` printed a request twice after `set-archive none`, `accept-data-loss` and the same URL again | The loss of only the ids of trimmed entries was not recorded, so the next history did not hide them. | Removing duplicates in the reader needs a lookup in all older objects for each entry. The controllers do not know which of the trimmed ids a replica lacks. | The loss is recorded for the offsets that no archive serves. That can hide entries that were never sent again; `--history` reads them. |

`ArchiveReaderTest` and `ArchivedRequestIdScenarioTest` failed before the fixes. The second printed the request ids 0 to 12, and then 5.
One case was fixed later: the ids of a damaged object are given up while its archive is set, one of its requests is sent again, and the object is then restored.
See [repaired-archive-object](bugs/repaired-archive-object.md).

## Wrong guesses

- I first gave the extended reference the position (its own epoch, archived offset). A survivor with a later, uncommitted marker already ranks above that, and would have led without the extension. It now writes a marker of the loss's epoch.
- A pass of the copier first counted its whole range as tried. Offsets that a trim overtook were then reported as having no source.
- The search by time first used only append times, which brought back the skipped Kafka records that the local index had just fixed.
- A late retry was searched only below the head's own start offset. Two of 2,000 seeds showed a holder that had trimmed more than the head.
- The first scenario of a lost end failed in 4 of 900 runs with other seeds. The test's own connection had survived a power loss.

## Measured

On 3 loaded cores that the node, MinIO and the reader shared, a replay of 0.5 GB took 7.0, 4.6 and 3.9 s, against 2.5 and 2.9 s from the node's disk. The node's archive threads used 5.6 CPU s/GB.
A profile of an upload of 1 GB showed 38% of all allocation in copies, mostly the SDK's growing buffer for a range. With one array for each range, the upload threads used 9.8 s instead of 16.7, but only the slower run had the profiler on.
The compiler used 10 s in both, so short runs overstate the cost of a GB.
One run on 32 cores is in docs/performance.md. It misses 400 MB/s and 80% of the store's rate, and its limits were not profiled.

## Not done

The ids of a lost chain come from whole blocks; the id pages would read about 1% of that. 
Copies reserve no space for an outage of the store.
