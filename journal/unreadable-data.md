# Unreadable is not lost

## Problem

Release 1.0.0 turned a failed read into zeros, rewrote what one scan of the file returned, and deleted the file. One second of
`EIO` on the only complete copy cost 4,900 of 5,000 entries. A zeroed sector in one log's records stopped the replay of every log
whose next record was a marker, and the same compaction then deleted their intact batches. Random faults had found neither,
because the simulator had no read errors and damaged one disk at a time.

## Who may destroy data

Four classes truncated, trimmed or deleted on evidence that they had obtained earlier. `DataDestroyer` now does all of it, and reads
the configuration during the call. Files are a second layer, because they hold several logs: `FileDeleter` removes one only if no log
holds or suspects an offset in it. One class for both layers would have made the storage module depend on the chain table.

## Keeping a file

| Option | Why not, or why |
| --- | --- |
| Retry a failed read without end | 1.0.0 did this for a file that cannot be opened. Readers hung, and status stayed `WHOLE` |
| Rename the file and leave it to the operator | Nothing recovers by itself after a temporary error, and the disk fills |
| Keep the segment, with a flag | Every user of missing ranges would have to know the flag |
| **A missing range, and a suspect range for the file** | Peers repair it as before. The same scan that compacts a file fills the range if reads work again |

Reads are first retried for 2 s, and 30 s for deduplication files, because giving one of those up costs a scan of every log.

At startup a read error in the replayed files stops the node. Continuing would shorten logs, and a log cannot grow again after
its replica has reported its end. If all members did that during one outage of shared storage, their reports would cover the epoch.

## Lost frames

The first idea was to accept a marker at the log's end offset. That is wrong: an empty epoch's marker may be among the lost records,
and a history without it diverges from the head's. Three records replace it:

- A commit record before each marker names the previous epoch. Cost: 64 bytes a marker.
- Markers and truncations are repeated 16 KiB later. Both copies of a frame are adjacent, so one sector destroyed both.
- A hash of all end positions every 250 ms. Without it, one lost frame marks every idle log of the node as damaged.

## A damaged last round

1.0.0 took any damage to the last round for a torn write, so one flipped bit on each of two members reassigned an acknowledged offset.
Counting every torn write as damage would make a single survivor of a power loss wait for `accept-data-loss`. Files are appended
to over zeros, so a torn record contains a run of zeros and a flipped bit does not. Damage without zeros is corruption. Damage with zeros
is reported as a torn suffix, and two such reports do not cover an epoch while a third member is missing.

## File identity

After a rollback, file numbers and therefore checksum salts were reused, so a file from the abandoned branch verified. A digest of
each file in the checkpoint would need a full read before use. A random generation in the file number needs no read, and also stops
an extracted backup from overwriting newer files. Checkpoints keep the old name format: 1.0.0 would otherwise find none,
and start empty in the directory instead of refusing it.
