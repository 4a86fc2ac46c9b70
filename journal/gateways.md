# Gateways: the protocol

**Problem.** A parcel's events stay in order only if devices route by parcel, and then each device connects to every node. On the same 4-core machines at
21,000 appends/s, a lost head cost 0.8 to 3.8 s with 12,000 devices, and 0.12 to 0.36 s with 8 senders: every device must learn the route, and resend.
A truck with one event in 10 s sent 5.5 times its payload. [Forwarding through members](forwarded-appends.md) had failed, because it loaded the successor.

**Result.** Diskless gateways outside the chains repeat the appends at a new head, so devices do nothing in a failover. [peak.md](peak.md) compares them with larger heads.

## Rules

| | Rule | Without it | Checked by |
| --- | --- | --- | --- |
| G1 | Only a head deduplicates and acknowledges. | P2 would depend on the gateway. | Every invariant, at the gateway's answers too |
| G2 | The head keeps drop state for each stream and attempt. | A client's former connection resumes the stream of its new one, and an append passes a refused one. | `share-drop-state-of-forwarded-streams` |
| G3 | Repeat from the oldest append, and nothing behind a relayed failure. | The same, at the next head | `repeat-behind-refusal` |
| G4 | After an unanswered attempt, every failure is `OutcomeUnknown`. | A refused append is in the log. | `relay-unknown-as-refused` |
| G5 | Send nothing after the connection or the topic generation has ended. | Log ids are reused. | `GatewayCoreTest`, `GatewayOrderScenarioTest` |
| G6 | Credit is per log and link, with one window for sparse and one for bulk streams. | A stuck log or one bulk sender stops the others. | The same |
| G7 | Without credit or a head, hold appends up to a bound, and answer pings. | A refusal shrinks the client's window, and silence causes a handshake. | The same |

Each mutation fails a scenario test in all ten of its seeds.

## Streams

| Option | State at a head | Verdict |
| --- | --- | --- |
| A sender id in each queue and in the drop state | The streams with a drop | It changes every admission class. |
| A virtual connection for each device | Every device of the fleet, and a close message to every node | Not built |
| **A virtual connection for each device, log and client id, while it has unanswered appends** | The streams in flight | Admission is unchanged, and appends stay ordinary frames after an 18-byte `SelectStream`. |

The gateway reuses stream indexes, so no message closes a stream. A failure that outlives its stream stays in the drop state of the device's connection at the gateway.
500,000 client ids on 20,000 connections and 1,024 logs used fewer than 50 indexes on each of 150 links (`GatewayCoreTest`).

## An append that has timed out

P7 says that it commits before the client's later appends or never. Direct clients get that from `DeclareStream`, which ties an attempt to one head's term.
A gateway breaks that tie on purpose: a paused one can forward an old attempt to any later head. I had expected to need one of the first three.

| Option | Cost |
| --- | --- |
| A session number in the log | A format change. A number in the head's memory fails in the model. |
| A confirmation from the device after each change of the head | One round trip to every device in every failover, which is what gateways should remove |
| A deadline in each append | Clock offsets over two hops, and the device's clock in a promise |
| **The client keeps resending the append, ahead of later ones** | None in the protocol: every delayed attempt becomes a duplicate. |

Only the appends that a gateway may hold stay, up to the first one that was certainly refused, since nothing behind that one can commit.
`drop-append-that-gateway-holds` is the mutation. A client of release 1.1.0 keeps its weaker promise.

## Routes

Released clients accept only a higher epoch, and a poll names nothing but its epoch. An epoch from the controllers would put them into every gateway failover, and one from
the wall clock would make each lookup a move. So the epoch encodes the assignment: a move count, a seed, the primary and the spare. Any gateway can answer a poll with the next count.
Rendezvous hashing of the seed spreads a gateway's devices over all others, and brings them back in two steps, so that each move finds an open connection.

Probing every peer every 10 ms would cost 12,800 pings a second with 32 gateways of 4 threads. Instead a device's report of a late append starts the probe, and 70 ms of silence moves all of that gateway's devices.

| Wrong guess | How it showed | Now |
| --- | --- | --- |
| A device always has its spare. | With 25 reconnects/s, a gateway's pause of 2 s cost a few devices 1.9 s. They had reconnected to it, and took its silence for a storm of handshakes. | A client opens its spare after 50 to 100 ms. |
| A device that cannot connect may wait 1 s. | Single waits of 1.06 to 1.14 s. The simulator gave 1.19 s for lost connection attempts; I did not confirm that cause on the machine. | The spare takes it after 50 ms. |
| A head that is silent for 500 ms is silent only to this gateway. | By reading: a slow failover would move every device once a second. | A follower's read barrier must show that the head is alive, and then 150 ms suffice. |
| A gateway may answer a lookup from any table. | In 1 of 2,100 seeds, one without the controllers resolved a re-created topic to its deleted logs twice. | After a node has reported the deletion, the lookup waits for a current table. |
| A late append means a bad path. | By reading: a move restarts a slow upload. | The required wait starts at 1 s and quadruples. An upload of 2.5 s still takes three attempts, once for each connection. |

## Measurements

One log at 21,000 appends/s from 12,000 devices with 25 reconnects/s, TLS, synced disks, three tailing readers. Six nodes, four gateways and the generator shared one 32-core machine.
Every history passed. Cells are single runs, in ms, from before the first two corrections above.

| | Steady p50; p99 | Head pauses for 2 s | Middle pauses for 0.2 s | Gateway pauses for 2 s | Gateway is killed | Devices' resends at the head's pause |
| --- | --- | --- | --- | --- | --- | --- |
| Gateways | 6.0; 12.4 | 168 | 167 | 1,875 | 1,097 | 2 |
| Gateways | 5.8; 12.1 | 190 | 118 | 1,949 | 1,064 | 1 |
| Direct | 4.2; 10.1 | 2,195 | 227 | | | 4,633 |

The gateways took 133 to 140 µs an append, against 55 for the prototype on one thread. Each of their threads had under 2,000 appends/s, so I attribute that to wake-ups, and have no profile.
A run with 20,000 connections, 25 ids each and 1,024 logs saturated that machine and ended at its time limit, without a report.

After the corrections, two gateways on three shared cores each paused for 2 s under one device with 50 appends/s. The worst wait was 151 ms, and 112 ms with the client of 1.1.0.
With 150 devices, 64 logs, 5 reconnects/s and 250 appends/s, three pauses cost 230, 172 and 225 ms, and a kill 212 ms. The run at 21,000/s was not repeated.
With 1,024 logs and 50,000 ids, which saturated those cores, the history passed, but a gateway's pause cost its whole 2.3 s. A client whose appends are slow delays both its spare's connection and its reports; I did not confirm that cause.

A truck sent 1 KiB every 10 s over 64 logs, with TLS. The figures are TCP payload in both directions plus 52 bytes a segment, over 18 events after the handshakes.

| Client | Bytes an event | Times the payload |
| --- | --- | --- |
| This release: one poll for a topic | 1,340 | 1.31 |
| 1.1.0: two polls for each log | 1,619 | 1.58 |

On separate machines at 21,000/s, after the first corrections, a frozen gateway still cost single devices 2.0 and 3.5 s (p99 75 and 618 ms, one run each). A pause during a rebalance did not reproduce that in
the simulator, but a slow append before a reconnection did: the client took the silence for the same queue. It now opens its spare whenever an append is late. That was not measured on those machines.

## Waits of 1 to 2 s at a frozen gateway

After those corrections, two of three runs on separate machines still had single waits of 1.8 s. I suspected reconnects, as everyone did. But the timelines had
them only in the first two seconds of the freeze, and a quiet local run with 25 reconnects/s had 266 ms. What those machines had was noise. With twelve pauses of 120 ms of random gateways
before the freeze, 14 of 30 simulated seeds failed, with 0.5 to 1.1 s or with appends that had no result after 1.3 s.

| Cause | Change |
| --- | --- |
| A gateway takes a device over at most once a second. After a false suspicion it refused the real takeover, and the device's reports at doubling intervals asked again only at 1.8 s. | A late report for a healthy log lifts that limit. Gateways that only suspect each other cause no such report. |
| Only the gateway that answered got the new epoch, so the other planned from an old assignment. | The client replaces a held poll whose epoch is old. |
| The wait before the spare's handshake had a factor of 1 to 2, so up to 212 ms. | None behind gateways |
| After a slow append, the first report waited up to 500 ms, so only the idle probe found the freeze: 494 to 569 ms in 2 of 8 or 10 seeds. | The first report follows 50 to 100 ms of silence of the connection. A gateway that answers for other logs causes none before 500 ms. |
| A direct client that reconnected to a frozen head after a slow append waited 3,458 ms. | A queue of appends no longer explains a silent handshake. |

The first three were made together, after which 14 of 14 seeds passed. I did not measure them apart.
Current polls then let both gateways take a slow upload from each other, six times. So the client divides the wait that it reports by four for each resend.

## Moves that cause moves

Three later runs on separate machines found three ways in which the moves themselves did harm. Each change has a scenario that fails without it, and the figures are simulated.

| What the machines showed | Cause | Change | Before; after |
| --- | --- | --- | --- |
| Six gateways at 16,700 appends/s each, near their limit of packets, lost one. Waits reached 5 s, and each gateway counted about 10,000 takeovers of 5,000 devices. | Every probe took over 70 ms, so all suspected each other, and each move added resends and handshakes. | The timeout is twice the delay that most peers share, up to 1 s. Reports and rebalances then move nobody. | 642 and 922 resends in 3 s; none |
| One gateway had lost two cores to its host. Several hundred resends in some seconds without a fault, and it counted 2,100 takeovers against about 300 for the others. | Devices returned to it after every 5 s, and it suspected the healthy ones. | The same rule, and a probation of 5, 20 and 80 s, in which it is the last choice for a spare too. | A wait of 95 ms at its third pause; under 50 |
| A frozen gateway with 3,000 devices cost 322, 402 and 2,212 ms, with a burst of three to five times the packets. | The guess was TLS handshakes with new spares. But the frozen machine's kernel sent 6,000 packets too: its devices, and those whose spare it was, all got a route at once and sent two polls, one of them because of my fix above. | Waiting devices move at once, idle ones within 0.8 s, and spares with the sweep. No poll goes to a former gateway. | 582 polls from 900 devices in 150 ms; at most 225 |

My first test of the first change paused the gateways in turn, and the change did nothing there: an observer that is paused itself sees too little of the others' delays. That pattern still moves devices.
Counting only answered probes came too late for the first wave, and counting all silence would never suspect the gateways of a lost site. So silence counts up to 100 ms.

## Not built

- A gateway reads from a random follower, whatever its site.
- A device whose open connection to its gateway goes silent, while other gateways still reach that one, moves only after 1 s.
- Credit is a fixed share of the head's queue. It does not follow the head's load.

## Details behind docs/architecture.md (1.2.0)

### Through a gateway

Each thread of a gateway has its own `GatewayCore`, with a link to every member and standby.

| Where | Step | Class |
| --- | --- | --- |
| Gateway | The append joins the stream of its connection, log and client id, and waits for the log's credit at the head. | `LogForwarder`, `RelayStream` |
| Gateway | It is written at once if the link has no unanswered append, and otherwise within 2 ms. | `Uplink` |
| Head | The stream counts as a connection of its own, with the device's credential id. | `ForwardedStreams` |
| Gateway | At a new head it repeats each stream in order, and the device resends nothing. After 5 s without a head, it fails the appends. | `LogChain`, `RelayStream` |
| Spare | A device reports a late append. The spare probes that gateway, and after 70 ms of silence announces itself as the route. | `PeerGateways`, `RouteAnnouncer` |
