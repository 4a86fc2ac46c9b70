# The disk queue and reader checkpoints

These were decided by argument; no alternative was built or measured.

## Disk queue

An event must keep its request id across restarts, and an id must never be given to two events, even after a torn write
or offline on a new disk. A stored counter needs its own sync or recovery rule. Instead the id is the event's byte
position in the queue, which only grows: each start opens a new segment after the last byte of the previous one, and
nothing is truncated. A new directory starts at the time in microseconds. The cost is gaps between ids.

The record of delivery is not synced, because losing it only causes resends that the log deduplicates. The queue has its
own client without an append timeout, because an abandoned append would let later ones pass it.

## Checkpoints

| Option | Verdict |
| --- | --- |
| In the controllers' table | Every reader would add Raft writes. |
| The offset as the request id | One query loads it, but it can never move back. |
| The offset as the payload of the highest request id | Chosen. A load is three requests and a save is two. It needs no new server code or authorization rule. |

The topic grows with every save, and checkpoint names cannot be listed without reading it.
