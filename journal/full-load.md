# The worst wait at full load

The target is a worst wait of 300 ms on every log at 400,000 appends/s, with readers within 500 ms. The result is in
[the manual](../docs/performance.md): 6.3 s on the busiest log, where 1.0.0 had 24 s. The controller leader used 0.8 cores, against a target of 0.5 for all controllers.

## Full-size runs

Each column is one checked run without a violation. The last three used the same machines in this order, and each adds one change.
Cells are the worst append of all logs in ms; for the first column, of the busiest log.

| Phase | dbf85fc0 | 413acaec | Queues explain a delay | An older bulk append goes first |
| --- | --- | --- | --- | --- |
| No fault | 2,441 | 9,699 | 461 | 389 |
| Middle pauses | 8,520 | 469 | 229 | 2,277 |
| Another middle stutters | 8,159 | 7,045 | 979 | 393 |
| Head freezes | 9,634 | 14,156 | 8,978 | 2,245 |
| Another tail and the controller leader crash | 11,534 | 477 | 4,915 | 6,259 |
| All clients reconnect | 9,110 | 2,179 | 7,963 | 5,767 |
| Epochs of the busiest log at peak | | 38 | 4 | 3 |

**Removals caused the backlog that caused removals.** A probe waits behind the batches on its link. Under a backlog, both ends of a healthy
link reported each other as silent for 100 to 600 ms. The member that replaced one of them had more to receive, and was removed in turn.
A member that still polls now stays until its delay exceeds what the log's rate can explain. The cost is that a member of a log
with 18,000 appends/s that is cut off from its peers only is removed after 1 s, and one with a stalled disk after 250 ms. The first run with this change
also had the commits up to 98845d16.

**A strict priority put the whole backlog on a few devices.** After the freeze, the log's p50 was 207 ms while some appends waited 9 s and then
completed together. A device with more than 8 KiB uncommitted counted as bulk, and on a saturated chain a sparse append was always waiting.
Now only the bulk window protects light clients. This cause is inferred from the code and the timeline, and one run does not prove the gain.
The overload of 16 heavy clients was repeated only in the simulator.

**What remains.** In both later runs the second head fell behind at about 108 s, without a fault. In the last, its machine used 2.9 of 4 cores,
of which the JVM had 0.9, and lost 0.2 to 0.36 to its host. Its predecessor had carried the load. It handed over only at 136 s, because a busy
head hands over at a mean delay of 50 ms. The next step is a handover on evidence that the backlog grows.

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
The head needs spare capacity. Ingress on several machines gave the minimal chain 1.3 times as much, but [did not pay here](forwarded-appends.md).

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

## Warm successors

In one run with eight pauses of the head at 21,000/s, the three nodes that became head for the first time cost 836, 741 and 627 ms.
The five later changes cost 463, 971, 639, 319 and 377 ms; the worst was on a chain of two. A longer warm-up was not tried.
