# One rule for the wait behind a starved member

## Problem

At a million appends a second, logs [waited 6 to 9 s](bugs/starved-nodes.md) without a fault. The simulator had no stolen time, so no test had seen that.

## The model

`Processor` interrupts its threads in slices with a mean of 3 ms, and the real `UtilizationMeter` reports them. `StolenTimeScenario` has nodes of two cores that all lose 15%, uneven logs and two gateways.
An entry costs 150 µs on a follower and 450 on a head, 25 times the real cost, so that 4,000 appends/s load the core threads to 20 to 50%.

That scale misled me twice, because limits in bytes and counts do not scale with it. Both corrections apply to the old and the new figures below.

| Artefact | Correction |
| --- | --- |
| A learner's catch-up was 2 s of work in one queue, and every copy caused removals. | Entries that committed long ago keep their real cost. So this model says nothing about the load of copies. |
| A chunk of 256 client requests delayed polls and peers by 0.6 s. | A chunk ends after 20 ms. |

Peer messages and polls still share one queue, which is worse than a real node's sockets.

## Where the time went

A head lost 80% at time 0, on a node with 12 roles, before those corrections:

| Time, s | Event | Cause |
| --- | --- | --- |
| 2.4 to 2.9 | Its four heads handed over. | Steal was sampled once a second. The wait was estimated from uncommitted entries, so queued appends did not count, nor did logs below 100 appends/s. |
| 3.6 to 3.9 | Eight followers left, four of them as stalled. | A shorter chain needed late commits for up to 3 s. |
| 5.0 | It rejoined all eight chains. | A node with a late poll did not count as starved, and a removal as failed did not keep it out. |
| 7.8 to 9.6 | It left again. The worst wait was 6.9 s. | |

The review's first suspect was the backoff, which disabled all these rules. The planners' model confirms that it did, but the waits above began without it.

## The rule

[The manual](../docs/failure-detection.md#stolen-processor-time) has its thresholds. The head reports the delay of its client queues plus the age of its oldest append. Steal is sampled every 250 ms.
A member that loses 40% and is the bottleneck loses its role once that wait is long enough, if a better node exists. It leaves through the path of a failure, which needs neither an active epoch nor its polls.
A backoff does not apply to it, and only delays the change for a slow member. Changes for balance start none. `Starvation` has three constants instead of four.

Worst append in ms in the simulator, one figure for each seed. The new build also has the other changes of the same hour, so a seed's random periods differ between the columns.

| Case | Before | After |
| --- | --- | --- |
| 12 nodes, 8 logs: the busiest head loses 80% | 2,898; 2,932; 3,796 | 862; 802; 848 |
| It loses 60% | 492 | 457 |
| That head and its middle lose 75 and 80% | 7,464 | 1,032 |
| All three members lose 85% | Not run | **2,555** |
| Random periods of 40 to 80% for 30 s, 15% of the time | 1,271 | 547 |
| The same, 30% of the time | 2,130; 2,786 | 780; 932 |
| 9 nodes, 36 logs: one node loses 80% | 7,445; 7,368; 7,841 | 805; **1,009**; 803 |
| The same cluster with random periods, 30% of the time | 1,831; 13,716 | **6,205**; **1,106** |
| Seven other threads compete with the head on its two cores | 4,529 | **4,415** |
| 3.5 times the load; all nodes lose 60% | No change; not run | No change in either |

The gain is paid for in removals: 12 for the node with 80%, and 62 in the run with 6,205 ms, against none. In that run six of nine nodes lost 45 to 80% at once. Each left all its logs together, and the other three saturated.
Shedding a node's logs one at a time should do better, and was not built. The parts landed together, so the gain of each by itself is not known.

## Real processes

`testing/bench/measure-stolen-time` stops a member for a share of every 5 ms, and reports that time as stolen. One 32-core AMD EPYC machine, synced writes, no TLS, two gateways, and 120,000 appends/s of 200 bytes
to one log with a standby. The first version of the rule alternated with 1.2.0. Worst append in ms:

| Member | 1.2.0 | First version |
| --- | --- | --- |
| The head loses 80% | 676; 522; 385 | 590; 367; 504 |
| The middle loses 90%, and stays in both | 93; 99; 106 | 118; 93; 124 |

So the rule works there, but gains nothing where one node is starved in a quiet cluster. It also swapped the former head out 170 to 190 ms after each handover, for the backlog of that change. A new head now gets 0.5 s.

## What separate machines corrected

Twelve nodes of six virtual cores, whose hosts stole 11 to 15% of all time. At most times one or more nodes lost 40 to 80% of what they demanded, usually without harm. So a late log with a starved member proves little.

| Finding | Change |
| --- | --- |
| The old rule acted on 41 to 50% while all disks were capped, and in an overload. | The member must be 85% busy, or its queues must add 50 ms. While a node is starved, its utilization is that of the last sample. |
| With single faults, the first version made two changes in two minutes, both for a node that lost 87 to 88%. Its logs waited at most 644 ms. | None |
| It removed ten followers that lost 40 to 59%, nine of them in a uniform overload. The old rule had removed one. | A member leaves only from 60%, or as before once a second of appends is uncommitted. Heads do three fifths of a node's work, so handovers make up for less. No role moves to a saturated node. |
| It shortened chains behind capped disks. | No change while a member's disk has a backlog. |
| Logs with only queries replaced "slow" members. | Slowness needs appends. |

The last three changes had not run on separate machines when this was written.

## What failed, or was not built

| Option | Result |
| --- | --- |
| Starved means 1.5 times the median | With half of the nodes starved, a saturated one that lost 60% stayed, and its logs fell 6 s behind. The rule now compares the member with its replacement. |
| Less headroom required for more steal | 730 instead of 862 ms in one run of nine, and no gain in the others. Reverted. |
| The same rule for time that other programs take | Not built. The kernel's and a tunnel's work for a head look the same, and on one shared machine every node would report it within one sample, the first one seemingly alone. The balancer moves such a head after 3 s of backlog. |
| No change while most logs wait | Not built. That also holds when half of the nodes are starved. |
