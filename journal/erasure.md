# Erasing removed entries

## Problem

60 s after `topic delete` had said "deleted for good", a search of the data directory still found a payload. All logs of a node
share one stream of files, and compaction rewrote a file only below half live. A small topic beside a large one therefore stayed for ever.
`ErasureTest` showed the same for trimmed entries: 11 of its 11 cases failed.

## Options

| Option | Verdict |
| --- | --- |
| Overwrite the dead batches in place | Writes only the dead bytes. Rejected by reasoning: a zeroed batch is damage to the scrub, the scanner and the previous release, and its pages hold live batches that readers have in flight. |
| Encrypt each log, and delete its key | Immediate, but a new format, a cost on every append, and no help for trims or existing files. |
| Record in the checkpoint which logs each file has ever held | Rewrites fewer files, but changes the format and knows nothing about existing ones. |
| Rewrite every file whose `liveBytes` is below its `batchBytes` | Chosen. Both numbers are already in the checkpoint, and compaction already moves batches safely. |

A file does not say whose dead bytes it has, so any deletion makes all such files due, and so does a start. That also covers a node
that was down, a crash in the middle, a replica that was moved away earlier, and topics that earlier releases deleted.

Trims wait for 24 hours. Logs of one node reach their retention at different times, and each rewrite costs the remaining ones a
full write. With an hour, a file of 64 logs could be written dozens of times. That figure is reasoning, not a measurement.

## What I missed at first

- Three paths left batches in a file without counting them: a copy that completes after its log's deletion, the skipped batches of a
  replayed file, and a partial last write. They now raise `batchBytes`.
- A log that was deleted before the first checkpoint of a process left its client ids in the client index.
- The first test searched for a payload that one of the kept entries also had.

## Cost, and what remains

On one idle node with 1 GB in the four files that it shared, a deleted topic was gone after 27 s (one run, on a busy machine).
A tiny topic that was written throughout a large log's life makes the node rewrite all of it: about 9 hours for 2 TB at the fixed 64 MiB/s.
The rate does not follow the append latency, and its effect on that was not measured. A crash between a deletion and the
rewrite of the client index leaves client ids, but no entries, until the next merge.
