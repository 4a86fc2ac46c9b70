# Damage to a disk queue

## Problem

One flipped bit in the fifth of ten confirmed events gave nine stored events, `waitUntilSent` returned true, and the listener got nothing.
The queue only logged damage, because it could not tell a corrupt last record from one that a crash had torn before it was confirmed.
Reading the other files showed more of the same kind:

- The file `compacted` excused every gap below it, so a deleted or truncated older segment was not even logged.
- A mark was a constant ORed with one byte. One flipped bit turned "refused, not saved" into "saved", and the event vanished.
- A damaged undeliverable event was omitted from the list. A flipped digit in `topics` could make all later events undeliverable.
- After the newest segment was deleted, appends went to the unlinked file and were confirmed.

## Telling a torn record from a corrupt one

| Option | Verdict |
| --- | --- |
| Report every invalid tail | Each power loss during a write is a false alarm, and vehicles lose power daily. |
| Treat an invalid tail as torn | It hides damage to the last confirmed record, and any truncation. |
| Write the confirmed length in the same sync as the record | After a crash, "length present, record invalid" is both cases again. |
| Write the length without a sync | Free, but a power loss followed by damage to the last records is silent. |
| Write and sync the length after the record's sync | Chosen: `SegmentManifest`. |

`enqueueEvent` of 1,000 bytes on ext4, on a virtual disk that other builds were using, three alternating runs of 1,500 events:
824, 1,239 and 481 µs before; 3,652, 2,109 and 1,109 µs after. A device of the target deployment stores 7.5 events a second.

The manifest has a slot for every segment, which also replaces `compacted`. A file beside each segment was the first idea, but one
`rm BASE*` would have removed the segment with its evidence.

## Not repaired

CRC32C can locate one flipped bit. It was not used: after wider damage it "corrects" a record of n bytes wrongly with probability
8n / 2^32, which is 0.2% for 1 MiB, and a wrong event is worse than a reported loss. A second copy of each event would double the space.

## Tests

`QueueDamageTest` flips a bit of every byte of every file, truncates segments at every length, and tears a record at every length.
The loss of a manifest slot together with its segment is reported only if the slot is corrupt rather than zeroed or cut off.

## Details behind docs/java-client.md (1.2.0)

### Disk queue

| Situation | Behavior |
| --- | --- |
| The queue is at its byte limit | `enqueueEvent` throws `DISK_FULL`. Nothing is dropped. |
| The file system is full | `enqueueEvent` throws `IOException`; after a torn write, reopen the queue. Sending continues in the space of the files `*reserve`, at most 2,240 KiB, and frees the disk. |
| A read or a write fails while sending | The queue logs an error and retries. `waitUntilSent` throws if the failure lasts until its timeout. |
| The topic is missing or the credential is rejected | The queue logs a warning and retries. Later events of those logs wait. |
| The topic was deleted and created again | Events that were stored before the queue noticed, or by an earlier process, become undeliverable with `UNKNOWN_TOPIC`. `resendEvent` sends them to the new topic. A queue that has never reached the topic, or was written by release 1.0.0, uses the first one that it finds. |
| One log is unavailable | The other logs continue, and their sent events are removed from the disk. |
| The event can never be appended, for example because it is too large | The listener gets the refusal, and `undeliverable/` keeps the payload, topic, key and headers. `listUndeliverableEvents` and `resendEvent` send it again. On a nearly full disk, the event is listed from its segment, and `waitUntilSent` throws until it is copied or resent. Later events wait only if a copy-on-write file system has no block for an overwrite even after the reserve is deleted, as with snapshots. |
| An event was sent just before a crash, or is resent twice, and its id has been trimmed from the log since | The same, with `REQUEST_EXPIRED`. It was almost certainly stored. With `REQUEST_UNDECIDABLE`, the log has lost the record of whether it was. |
| Another process has used an event's request id | The event is stored under another id, which the listener gets. |
| A crash tore an event before `enqueueEvent` returned | It is discarded without a report. |
| A file is corrupt, truncated or deleted | The queue repairs its own metadata and sends every intact event. If a confirmed event may be lost, the listener gets `UNKNOWN` with `CHECKSUM_MISMATCH` and request id -1, and `waitUntilSent` throws `QueueDamageException`, also after a restart, until you pass each element of `listDamage` to `dismissDamage`. The remaining bytes stay in `undeliverable/*.damaged`. An undeliverable event is checked when it is listed; deleting both of its files discards it. |
| The directory is in use, or its file `identity` is corrupt or names another client id | `open` throws. |
