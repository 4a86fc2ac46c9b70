# The Python client

## Problem

A device without Java had only the HTTP API. A sample of 35 lines with a timeout of 12 s waited 12 s for a frozen node, and had no TLS, size limit or renewal of credentials.

## Decisions

| Question | Chosen | Rejected, by reasoning and without a measurement |
| --- | --- | --- |
| Transport | `http.client`, so that a device installs nothing else | The native protocol would repeat the Java client's routing. urllib3 would replace about 15 lines, and not the failover. |
| Storage | SQLite in WAL mode with full syncs, and a CRC32 for each event | Segment files, as in the Java queue, take 2,700 lines. The price: SQLite drops a damaged end of its WAL silently. |
| Request ids | A counter that jumps by a random amount below 2^36 at each start | A plain counter repeats ids after a restore, and an equal payload would then be lost silently. A clock is missing on many devices. |
| Timeout | 2 s, doubled after each timeout, and then four times the last duration | A fixed 12 s waits for a frozen node. A fixed 2 s never sends a large event over a slow link. |
| Batches in flight | One | Several would need the predecessor ids of the native protocol. So an unavailable log delays the others by up to 10 s a batch. |

## Rates

One run, with TLS, on six cores of a crowded machine that also ran three nodes. Events a second, from the first enqueue to the last acknowledgement:

| Payload | Events in each call | Outbox | Reader |
| --- | --- | --- | --- |
| 1 KiB | 1 | 1,700 | 12,600 |
| 1 KiB | 100 | 8,600 | 27,000 |
| 16 B | 1,000 | 28,000 | 58,000 |
| 1 MiB | 1 | 13 | 34 |

An average device sends 20 a second at peak, so nothing was tuned.
