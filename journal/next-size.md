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

## What changed

They landed together, so no gain at this size is known by itself. Each entry has its own local evidence.

| Loop | Change |
| --- | --- |
| The first cause | The 19 heads did not come from swaps, as I had thought. A new topic skipped nodes that counted as starved at that instant, so 54 of 88 nodes got all logs. It now uses them all. |
| A starved head stayed | It hands over after 3 s of backlog, and is blamed instead of its follower. See [the failure policy](failure-policy.md). |
| Lookups | A filter in memory decides ids that are new to a log. A resend joins the running lookup, and requests to other holders have a budget. See [the client index](client-index.md). |
| Resends | My reading in point 3 was incomplete. Every gateway took the slow head for its own broken link and handed over its devices, and each move resent a device's whole backlog. See [gateways](gateways.md). |

## The second run held, `5fd5f5d8`

On new machines, of which 134 lost over a core at times. All 85 million appends were acknowledged, and the history check passed.

| Phase at 1,000,000/s | p50 / p99 | Worst append due within 1 s of the fault, by load machine: half; 90%; last |
| --- | --- | --- |
| No fault | 79 / 537 | 1,507; 1,589; 3,424 in 15 s |
| A middle pauses | 79 / 342 | 639; 713; 954 |
| A head freezes | 79 / 418 | 459; 504; 1,720 |
| A tail crashes | 80 / 500 | 422; 471; 1,155 |
| A gateway freezes | 77 / 336 | 745; 819; 1,335 |
| A gateway crashes | 73 / 244 | 334; 410; 627 |
| All devices reconnect | 77 / 406 | 700; 852; 1,597 |

The last machines were two load machines that lost three to four of their six cores. The worst wait of all, 4.5 s, came 2 s after the crash: over 20 joiners started to copy on three neighbours of the ring,
whose JVMs went from 1.5 to 3.6 cores with idle disks. The leader used 1.55 cores, and there were 871 epochs.

## The third run, `def701d9`

[The manual](../docs/performance.md#a-million-appends-a-second) has its figures. The rate held and the check passed again. The median fell to 67 ms, and the worst waits [rose to 9 s](bugs/starved-nodes.md), on machines of which 214 were starved at times.
The limit of two repairs for each node of the ring had landed; the crash was not followed by a wait like that of the second run, but one run does not show that the limit works.
