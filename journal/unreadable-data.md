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

## Details behind docs/storage-format.md (1.2.0)

### Recovery

If a read error hides both checkpoint copies, an uncommitted batch, a part of a replayed file or the size of a later stream file, the node changes nothing and exits
with the file's name. A later start recovers everything if the error has ended.

A record, or a part of a checkpoint or `ids` file, counts as invalid only after 16 reads have failed its checksum. The repetitions bypass the page cache.

If the directory holds the stores of several disks, as after the extraction of a backup, the node takes the one that has all logs of the others, in higher epochs, and keeps
the other files unused. If there is none, it exits and names the storage ids. The same rule applies to checkpoints of one disk that a rollback has
made diverge, if the one with the lower number has any later epoch.

### Unreadable data

| Step | Behaviour |
| --- | --- |
| Retry | A failed read is logged and repeated for 2 s, or 30 s for a deduplication file. After that it costs only its 4 KiB pages |
| Isolate | A batch that is unreadable or fails a checksum becomes a missing range, which peers supply. The file's other batches are rewritten |
| Keep | The file is *suspect* for that range, also across restarts. So are the files that hold a damaged or torn suffix |
| Recover | A suspect file is scanned again after 1 s, with a backoff up to 256 s. Batches that verify fill the range without a peer |
| Delete | Only after a checkpoint in which each suspect offset is held in another file, trimmed or deleted. The last trimmed entry counts until its fingerprint is known or the disk is nearly full. A trimmed replica outside its chain gives up a suspect suffix once a complete member confirms its history |
| Give up | After `log accept-data-loss` of its range, the file stays on the disk unused, until an operator removes it |

An unreadable `ids` file is kept. While neither copy can be read, other holders decide the lookups that need it. If that is permanent,
stop the node and move both copies away.

`chainlog node dump` reads the intact records of any data file. It exits 1 for invalid or unreadable bytes, a partial last write included,
and for a file that ends before the last batch of its index.

### Rebuilding a lost checkpoint

1. Run `chainlog node rebuild DIR --storage-id HEX --log-id ID --output-dir NEW_DIR`. `HEX` is the start of the file name in the
   node's error message. The command reads the data files twice and leaves `DIR` unchanged, so the node can keep running. It stops at a
   read error. `NEW_DIR` gets the catalog of `DIR`, if that lists the logs.
2. Start a node on `NEW_DIR`, under any id that no running node has. The directory has a new storage id.
3. Run `chainlog log accept-data-loss`. The log reports a damaged suffix, because nothing proves that its newest file is present.

Without step 3 a rebuilt replica never leads a log, and it joins a chain only as a learner. If it proves a commit beyond the end of the intact
replicas, the log waits for step 3.

The record of a truncation may be in a deleted file. The rebuild therefore keeps a batch only if it is in the last epoch, or a commit offset or
marker proves that it belongs to the log. The last batches of an earlier epoch can lack that proof, and are then reported as missing.
`--assume-complete` keeps them too, which is correct if the replica was `SERVING` and no data file is lost or damaged.

If the last epoch has no entry, and the newest data file is lost or of an earlier format, the entries that it truncated return. None of them was acknowledged.
The rebuild takes each client's highest id from the `ids` files, so a retry of a trimmed entry gets `REQUEST_UNDECIDABLE`, as does an unused id below the highest.
Such a retry is appended again if its file is lost, or if no `ids` file of format 3 has a row of that log.
The rebuilt epoch history lacks the markers of deleted files. Before it joins a chain, the replica takes them from a member (`HistoryImporter`),
if all its committed entries are in that history and the member does not hold another version of its last batch.
If it leads the log instead, after step 3, a holder that returns later takes the rebuilt markers, once a complete member has the same last batch. It is `DIVERGED` if that batch was trimmed or given up.
