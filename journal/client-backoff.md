# Waiting clients add no work to a backlog

The rules are in [docs/java-client.md](../docs/java-client.md#connections-and-congestion). The servers' half is [the failure policy](failure-policy.md).

## Problem

In 1.1.0 a late append caused reports, pings, route searches and new connections at fixed intervals, and each new head or connection got the whole window again.
On saturated nodes that work lowered the goodput, which made more appends late ([K22](bugs/K22.md)). Three earlier attempts each removed one or two of the loops, and none helped.

## Changes

| Loop | Change | Test in `ReconnectStormTest` or `CongestionTest` |
| --- | --- | --- |
| A queue looks like a fault | `QueueingEstimator` keeps each node's recent queueing, from 50 ms to 5 s. A wait of up to twice that causes no ping, search or new connection. A sample expires after 16 times its length, or at one prompt round trip. | `sendsAlmostNothingElseDuringWaitsThatAQueueExplains`, `keepsConnectionsWhoseQueueGrowsBeyondTheSilenceTimeout`, `reportsPromptlyAgainOnceTheQueueHasDrained` |
| Reports and pings at fixed intervals | The interval of reports doubles up to 8 s instead of 500 ms, and that of pings doubles too. | `backsOffItsOtherRequestsWhileABacklogLasts`, an expected failure before |
| A reconnect after an outage costs handshakes with the whole chain | A lost connection no longer makes the route suspect, and the wait before it does not count. | `connectsOnlyToTheHeadAfterAnOutageThatBrokeAllConnections` |
| Each waiting append costs its own read and write | Appends wait in the client behind a late one. | `holdsAppendsBehindALateOneAndSendsThemTogether` |
| The initial windows of many streams fill a head's queue | Queueing above 500 ms halves the appends in flight, down to 16. | `shrinksToOneEfficientWriteUnderOverloadAndRecovers` |
| Each failover resends the window | After the second loss one append goes first. Five lost connections cost a window of 100 appends 203 resends. | `resendsItsWindowOnceThroughSeveralLostConnections` |

A narrow link to the head is a queue too, and such a head must still hand over. So a wait that a queue explains is reported once in 4 s, and not never.

## What went wrong

- **A report expired before its repetition.** A follower announces a new head first to clients with a report from the last second, and reports now came up to 8 s apart.
  A report is now valid for 1 s plus its wait (`18bce366`).
- **Every reconnection counted as the end of an outage.** A device that reconnected while its head was frozen then waited for the whole freeze: 5.1 s on separate machines,
  against 1.1 s in 1.1.0. The longer wait for the head now needs a wait of 300 ms before the connection was lost (`317b1225`). A reconnect of all clients without an outage
  therefore again costs two handshakes for each log, if handshakes are slow.
- **The client's changes alone were not enough.** With the handovers of 1.1.0, a simulated storm (1,500 devices, 4 logs, 16 times the [measured costs](simulated-costs.md)) drained in 24 s,
  and without handovers in 6.5 s. Those are single runs.

## Each change by itself

One simulated run each, before `317b1225`: 500 devices, 32 times the measured costs, and no handovers. Goodput is at 16,000 offered appends/s, and is noisy. The driver is not in the project.

| Changes | Drain, s | Goodput |
| --- | --- | --- |
| None | over 30 | 1,865 |
| All | 7 | 4,666 |
| Only the queueing estimate | over 30 | 3,618 |
| Only the backoff of reports and pings | 14.5 | 0 |
| Only one of the other four | over 30 | 0 to 1,865 |
| Only slow start, which was not kept: with all others it drained in 8 s | 26 | 29 |
| All but the estimate; the backoff; the reconnect rule; coalescing; the smaller window | 14.5; 7; 12; 9.5; 7 | 242; 4,095; 4,666; 773; 0 |
