# A million appends a second

[The question and the method](where-time-goes.md). `next-size.json`: 500,000 client ids on 20,000 connections append to 1,024 uneven logs, with TLS and three synced copies.
It ran on 88 nodes of 6 cores, 88 gateways of 4, 5 controllers of 4 and 75 load machines of 6, because above 256 machines the tunnel delays the first packets between a pair for seconds.
No rehearsal of this shape fitted one machine; the miniature had 1/50 of the ids.

## The first run collapsed, `586ac85f`

| Second | Offered, thousands | Acknowledged | Median, ms | Client resends |
| --- | --- | --- | --- | --- |
| 20 to 29 | 400 | 398 | 66 | 2 |
| 31 | 700 | 706 | 91 | 11 |
| 34 | 700 | 577 | 167 | 476 |
| 39 | 700 | 505 | 319 | 1,900 |
| 44 | 1,000 | 114 | Never | 5,068 |
| 54 | 1,000 | 4 | Never | 5,148 |

It never recovered, and 69 million appends stayed unacknowledged. The history was not checked. Hosts took over a core from 212 of the 256 machines.

The same kind of machines had carried 750,000/s on 64 logs, so I had expected a slow million, not a collapse. One machine started it, and three loops spread it:

1. A node that lost three of its six cores to its host headed 19 logs, where the mean was 11.6. It saturated at the step to 700,000/s. The controllers removed its healthy follower, and left it head.
2. Its lookups in the client index were late, so it also asked the other holders, 7,000 times a second. Some appends that were due at 30.0 s never got a decision.
3. Appends for its logs filled the gateways, which then refused all logs. A client's window and backoff belonged to a stream, which is one id and one log. Here nearly every append is a new stream, so nothing limited the resends.

Each resend of a stored append is another lookup and a read, so by 44 s every node spent one to two cores on them.
