# Waiting clients add no work to a backlog

The rules are in [docs/java-client.md](../docs/java-client.md#connections-and-congestion). The servers' half is [the failure policy](failure-policy.md).

## Problem

In 1.1.0 a late append caused reports, pings, route searches and new connections at fixed intervals, and each new head or connection got the whole window again.
On saturated nodes that work lowered the goodput, which made more appends late ([K22](bugs/saturated-reconnect.md)). Three earlier attempts each removed one or two of the loops, and none helped.

## Changes

| Loop | Change | Test in `ReconnectStormTest` or `CongestionTest` |
| --- | --- | --- |
| A queue looks like a fault | `QueueingEstimator` keeps each node's recent queueing, from 50 ms to 5 s. A wait of up to twice that causes no ping, search or new connection. A sample expires after 16 times its length, or at one prompt round trip. | `sendsAlmostNothingElseDuringWaitsThatAQueueExplains`, `keepsConnectionsWhoseQueueGrowsBeyondTheSilenceTimeout`, `reportsPromptlyAgainOnceTheQueueHasDrained` |
| Reports and pings at fixed intervals | The interval of reports doubles up to 8 s instead of 500 ms, and that of pings doubles too. | `backsOffItsOtherRequestsWhileABacklogLasts`, an expected failure before |
| A reconnect after an outage costs handshakes with the whole chain | A lost connection no longer makes the route suspect, and the wait before it does not count. | `connectsOnlyToTheHeadAfterAnOutageThatBrokeAllConnections` |
| Each waiting append costs its own read and write | Appends wait in the client behind a late one. | `holdsAppendsBehindALateOneAndSendsThemTogether` |
| The initial windows of many streams fill a head's queue | Queueing above 500 ms halves the appends in flight, down to 16. Below that they [double](bugs/saturated-reconnect.md). | `shrinksToOneEfficientWriteUnderOverloadAndRecovers` |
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

## Measurements

`5c79e055` alternated with 1.1.0 (`e15f2134`), three times, each with its own client and generator. So the figures show the whole release, above all these changes together with the failure policy.
One virtual machine with 32 AMD EPYC cores and one ext4 disk, every member syncing, 1 KiB payloads, open loop. Every run acknowledged every append and passed its history check.

### Overload

`testing/bench/measure-overload --capacity C`: four nodes on one core, 1,500 clients, 8 logs, TLS. The capacity was not known beforehand, so three values ran side by side, on ten cores each and the same disk.
10,000 is nearest to it: 1.2.0 kept up with 7,000/s at a p99 of 0.6 to 1 s, and fell slowly behind at 11,200/s. The generators' p99 delay was at most 3 ms, and 0.3 to 0.8 s in the recovery.
Goodput is in thousands a second, over phases of 5 s. A backlog has drained when it stays below 0.25 s of load, and the recovery lasts 16 s.

| C | Version | Drain at 0.7 C, s | Backlog after 16 s, thousands | Goodput at C | At 2 C | At 4 C | Epochs under load | Resends, thousands |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 5,000 | 1.2.0 | 10; 12; 13 | 0.1; 0; 0.1 | 5.0; 5.0; 5.0 | 9.8; 9.6; 9.6 | 16.3; 15.5; 15.4 | 1; 1; 0 | 4; 4; 4 |
| 5,000 | 1.1.0 | 16; 14; 15 | 0.7; 0.1; 0.1 | 5.0; 5.0; 5.0 | 8.7; 8.6; 9.7 | 15.4; 16.5; 15.3 | 9; 24; 15 | 13; 26; 19 |
| 10,000 | 1.2.0 | 14; 14; 15 | 0.7; 0.4; 0.7 | 9.6; 9.2; 9.6 | 17.0; 16.6; 16.3 | 22.6; 20.6; 22.8 | 5; 0; 1 | 12; 5; 6 |
| 10,000 | 1.1.0 | no; 12; no | 37; 0.2; 22 | 14.0; 9.9; 10.4 | 10.7; 8.3; 11.7 | 13.9; 14.0; 9.6 | 24; 25; 27 | 98; 44; 82 |
| 16,000 | 1.2.0 | no; no; no | 15; 19; 27 | 15.7; 15.5; 17.3 | 27.1; 22.8; 24.5 | 27.0; 26.8; 27.4 | 1; 0; 0 | 6; 6; 6 |
| 16,000 | 1.1.0 | no; no; no | 117; 58; 85 | 7.1; 13.6; 9.4 | 10.3; 15.8; 12.5 | 11.8; 19.6; 11.1 | 9; 9; 8 | 83; 137; 104 |

- **The drain misses its target** of 1.5 times the backlog over the spare capacity. That is about 10 s for the first two values of C, without an allowance for handshakes, whose cost was not measured.
  The backlog still grows by over 60% in the 2 s after the outage, when the clients reconnect.
- **Goodput does not fall with the load.** It rises, so the one at C is 31 to 63% of the best. A target of 95% of the best holds only from 2 to 4 C at 16,000, and there in one run.
- **No member was removed** in nine runs. 1.1.0 removed members in five. Two heads handed over in one run, as not reached by their clients. All other epochs of 1.2.0 were the balancer's.
- At 3,500/s before the outage, p99 was 170; 297; 54 ms against 1,020; 27; 28. The cause was not examined.

### Storm and average load

With 3,750 clients, the machine was 38% idle at 20,000/s, 43% at 10,000/s and 57% at 5,000/s. So `storm.json` ran with those clients, 25 reconnects a second and 6,000/s, a quarter and 6% of its own.
The host took CPU time from the first run of 1.1.0 and the third of 1.2.0.

| | 1.2.0 | 1.1.0 |
| --- | --- | --- |
| Idle before the fault, % | 52; 54; 55 | 34; 56; 54 |
| Worst append after the crash and the reconnect, ms | 1,036; 881; 987 | 2,327; 971; 893 |
| The generator's worst delay then | 356; 297; 315 | 848; 319; 301 |
| Worst append in the 3 s outage | 3,391; 3,588; 3,408 | 3,604; 3,391; 3,375 |
| Members removed without a fault | 0; 0; 0 | 0; 0; 0 |
| Epochs in the steady phase, whose reasons were not kept | 2; 2; 2 | 1; 0; 8 |
| `average.json`, no TLS: server CPU per append, µs | 78.0; 77.2; 69.7 | 76.3; 76.2; 76.4 |
| Its p50 | 6.7; 7.0; 16.9 | 8.6; 6.5; 6.4 |
| Its p99 | 20; 46; 119 | 88; 16; 266 |
| Its epochs, all the balancer's | 3; 5; 1 | 0; 0; 0 |

With that much headroom the changes gain nothing, and 1.1.0 also stays within 1 s beyond the outage. `storm.json` was not repeated at its full size, and no run had clients of 1.1.0 on these servers.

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

## Details behind docs/java-client.md (1.2.0)

### Options

| Setter of `ClientOptions.Builder` | Default | Meaning |
| --- | --- | --- |
| `setTrustedCertificates`, `setTrustedAuthorities` | none | The cluster's `ca.crt`, or its parsed certificates. Either enables TLS 1.3 with host name verification. |
| `setCredentialFile`, `setCredential` | none | See [security](../docs/security.md). The file is read for each connection, so renew it in place. Topic lookups use this credential, so it must cover every topic of the runtime's clients. |
| `setSite` | none | Reads and subscriptions prefer a member in this [site](../docs/sites.md#readers). |
| `setClusterId` | that of the bootstrap addresses | No request goes to a node of another cluster. Without it and without TLS, bootstrap addresses of two clusters are refused. |
| `setAppendTimeout` | 2 min | `ClientOptions.UNLIMITED_TIMEOUT` never abandons an append. |
| `setRequestTimeout` | 10 s | For reads, queries and the start of a subscription. Only a read whose own response is still arriving takes longer. |
| `setSilenceTimeout` | 3 s | Replaces a connection that owes a response and ignores a ping. It grows with the round trip and the node's recent queueing, and doubles, up to 16 times, while that repeats. It also doubles while several nodes are silent. Failover does not wait for it. |
| `setBufferBytes` | 32 MiB | Each client's unfinished appends to one log. All its logs together get twice as much, and an unavailable one never takes more than half of the rest. |
| `setBlockWhenFull` | true | With a full buffer, `append` waits. If false, and always on an event loop, it is refused with `OVERLOADED`. |
| `setSubscriptionCreditBytes` | 4 MiB | How far a node sends ahead of each listener |
| `setTotalSubscriptionBytes` | 64 MiB | Undelivered entries of all subscriptions. Their credits shrink to fit, and a paused one past the limit fetches its entries again later. |
| `setThreadCount` | 1 | Event loops of the runtime |
