# The worst wait at full load

The target is a worst wait of 300 ms on every log at 400,000 appends/s, with readers within 500 ms. The result is in
[the manual](../docs/performance.md): 11.5 s on the busiest log, where 1.0.0 had 24 s. The median log's worst wait was 262 to 659 ms
before the reconnect. The controller leader used 0.8 cores, against a target of 0.5 for all controllers.

## Rehearsals

`hot-log.json` with TLS on 4-core machines: the worst wait from the head's freeze on, one run on each set of machines. The rows used
different machines, and most history checks of the middle rows were cut short.

| Code | ms |
| --- | --- |
| 1.0.0, with a route cache per client | 2,540; 5,079; 28,180 |
| First detector, standbys, a connection to the successor | 2,376; 2,589; 420 |
| Handover thresholds that grow with the rate, connections to both followers, Shenandoah | 627; 864; 4,456 |
| 429763ad | 1,016; 2,163; 950 |

The four busiest logs on 16 nodes waited 1,597, 5,571 and 1,196 ms. So the full run was made although no rehearsal met the target,
to find what fails only at that size. In that rehearsal the reconnect of all clients made 12 of 12 heads hand over; after the fix none did at full size.

## Where the time goes

The frozen head is removed after about 100 ms. Samples of the new head's threads every 200 ms show the rest. At 21,000/s its machine is
already 60 to 85% busy, and the JVM is only about one of its four cores. For the next 0.6 s the optimizing compiler takes most of another
core, idle time falls to about 5%, and TCP retransmits hundreds of segments. The backlog drains at the small difference between capacity and load.

A shortened workload on the same three sets of machines, one run each:

| Variant | Worst wait, ms |
| --- | --- |
| Defaults, no replay | 1,081; 750; 1,245 |
| No uncommon traps (`PerMethodTrapLimit=0`), no replay | 3,015; 502; 770 |
| The same, with the replay | 766; 827; 680 |
| No uncommon traps, compiler threads at nice 19, no replay | 918; 569; 1,122 |
| No optimizing compiler, no replay | 1,278; 426; 905 |

Wrong guesses: that recompilation, or a replay on the successor, explains the wait. No variant stands out from the spread, so none was kept.
The head needs spare capacity. Ingress on several machines gave the minimal chain 1.3 times as much, but [did not pay here](forwarded-appends.md). Why single appends
wait 8 to 11 s at full size while their log's p50 is near 100 ms is not traced; TCP's backoff after repeated losses is a candidate.

## Minimum retransmission timeout

With 1% loss between servers at 6,000/s, steady p99 was 36 and 33 ms on two sets with `TCP_RTO_MIN_US`, and 143 ms on one set without.
The crossed-over half of the experiment was lost to a time limit, so the machines are a confounder. `hot-log.json` showed no difference.

## Late tailing readers

| A reader that has left the cache | Simulated narrow link: appends acknowledged | Worst delivery on `hot-log.json` |
| --- | --- | --- |
| Is not limited while under 10 s behind (0897ab05) | 1,300 of 2,000 | 1.0 to 3.3 s, in the four-log rehearsal |
| Waits only while a chain link has a backlog | 1,300 of 2,000 | Not run |
| Counts as a replay from the first backlog until it has caught up | 2,000 | 1.0, 31 and 33 s |
| Has a rate of its own, which doubles in 0.1 s and to which replays yield (**kept**) | 2,000 | See the manual |

A replay's rate needs 4 s to return from its floor to a busy log's rate, and it shared that rate with the late reader.
A lag of 2 s remains when one pair of machines carries two tailing readers: their sockets showed 4% retransmissions, a round trip
of 49 ms and 14 MB/s each, with the server idle. That limit is the test network's.

## Waits without a fault

A head's machine handled 3.4 packets per append. Of those, 0.45 were its own bare acknowledgements, because
a reply came later than TCP's delayed acknowledgement. On such a machine every store checkpoint, one in 12 s, caused a wait of 240 to 620 ms.
It takes only 0.1 to 0.2 s of a core, and about as much of the compiler. After a failover the worst waits were those of clients that had
to connect to the saturated head; the others' appends were in flight for about 500 ms.

These machines default to BBR. I expected CUBIC to be as good, as it was for the minimal chain. In two runs on one set with a replay it filled the
network's queue, members reported each other as silent, and there were 4 and 14 epochs where BBR had 1 and 2. The worst waits were
2.6 and 8.2 s against 0.9 and 2.0 s. An unprivileged process may only choose an algorithm that the machine allows, so the node does not set it.

## Other targets

| | Target | Measured |
| --- | --- | --- |
| Middle or tail pauses, is cut off or stalls | 20 ms | 31 to 35 |
| Middle crashes | 15 ms | 38; 1.0.0 had 21 |
| Head crashes; pauses | 35; 50 ms | 67; 70 |
| Three copies again | 250 ms | 28 to 126, with a standby |
| `depot-link.json` at 40 ms: crashed; silent head | 200 ms | 248 to 272; 289 to 627 |
| `average.json`: CPU per append | 44 µs, and no more than the 72 of 1.0.0 | 86; 81 with G1. The rest is not traced |
| Gray failures: p99 | 1.25 times steady | At most 1.1 times in the median; one run 1.26 |
| `storm.json`: worst wait | 1 s | 19 to 32 s. The generators lag before the fault, so their share is not separated from the client's and the server's |
