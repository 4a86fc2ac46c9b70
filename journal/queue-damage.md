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
824, 1,239 and 481 µs before; 3,652, 2,109 and 1,109 µs after. A device of the brief stores 7.5 events a second.

The manifest has a slot for every segment, which also replaces `compacted`. A file beside each segment was the first idea, but one
`rm BASE*` would have removed the segment with its evidence.

## Not repaired

CRC32C can locate one flipped bit. It was not used: after wider damage it "corrects" a record of n bytes wrongly with probability
8n / 2^32, which is 0.2% for 1 MiB, and a wrong event is worse than a reported loss. A second copy of each event would double the space.

## Tests

`QueueDamageTest` flips a bit of every byte of every file, truncates segments at every length, and tears a record at every length.
The loss of a manifest slot together with its segment is reported only if the slot is corrupt rather than zeroed or cut off.
