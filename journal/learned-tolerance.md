# The tolerance for a silent member follows the noise

The rule is in [docs/failure-detection.md](../docs/failure-detection.md#the-cost-of-a-change).

## Problem

At an eighth of the full size on virtual machines, 1.2.0 removed 13 to 18 members a run without a fault. `failure-timeout=200ms` removed none, but a frozen head then cost 870 ms.
In a later run with 9 to 17% stolen time, all seven false removals were for delays of 12 to 71 ms. The cost of a change was estimated at about 30 ms there, and the timeout follows only what happens in three of ten seconds.

## What the delays look like

A temporary log line recorded each delay above 8 ms that ended by itself.

| Machines | Silences in 5 s | The longest in each 5 s without a fault |
| --- | --- | --- |
| One quiet 32-core AMD EPYC machine, `failover-short.json`, three runs | Almost none | 12 ms in all |
| Four cores of a loaded machine, the same workload | Not counted | 3 to 20 ms |
| 12 nodes on separate virtual machines, 27 to 35% stolen time, 50,000 appends/s | About 2,200 | 70 to 144 ms |

So quiet and noisy clusters are far apart, and the real tail is lighter than that of the simulator's `HeavyTailedNoise`, which reaches seconds.

## Options

The simulator's figures are means of 12 seeds of `NoisyClusterScenario`: 12 nodes, 8 logs, round trips of 3 to 6 ms, 1,000 appends/s for a minute. The *heavy* noise has intensity 1 and shape 1.8, and the *dense* one 4 and 2.4.
Single seeds range from 0 to three times the mean, so differences below about 2 mean little. Other changes landed between the rows.

| Option | False removals, heavy | Dense | Verdict |
| --- | --- | --- | --- |
| Before | 13.7 | | A frozen head cost 127 ms. |
| Each node withholds suspicions below its own learned threshold | 5.9 | | The observer that has learned least decides. No format would change. |
| The controller learns from the suspicions that end | | | Not built. A new leader would start without history, and delays below the timeout are never reported. |
| Nodes report their noise; the cost plus 8 times the highest report, up to 159 ms | 4.7 | 1.7 | A busy head's own queues tripled its report, and a member that froze in an overload stayed too long. |
| The cost plus 4 times the median report | | 2.4 to 3.2 | Ran on separate machines; see below. |
| The same, timing only echoes that were sent | | 4.8 | It hides the time until the echo is sent, which the suspicion includes. |
| The larger of the cost and 5 times the median | | 5.6 | Learns too slowly. |
| The cost plus 4 times the median, up to 141 ms | | 5.8 | |
| **The cost plus 16 times its square root, up to 141 ms** | 7.1 | 4.4 | Chosen. These are new seeds, on which the dense noise gave 8.0 without the learned term. |
| Start tolerant, and earn a low tolerance | | | Not built. Each first fault after a start or an idle time would cost 200 ms on a quiet cluster. Stolen time gives the early evidence instead. |

The lower limit costs removals in the simulator, whose delays often exceed any limit. It was chosen from the real runs, in which a frozen head was at 293 ms and, among 9,000 reports without a fault, only one node was silent for over 141 ms.

The learned term replaced the backoff's tolerance for a stopped member. It did not replace the cost, which covers noise that begins suddenly, or the severities, which decide what a change may cost.

## Separate machines

One run each, with TLS and gateways, at 50,000 appends/s. The new runs had the linear rule and 159 ms.

| | Removals for a delay without a fault, under load | Paused middle, ms | Frozen head, ms |
| --- | --- | --- | --- |
| 1.2.0 | 4 | 98 | 208 |
| The same machines, new | 1, a disk stall of 82 ms | 239 to 257 | 285 to 293 |
| 27 to 35% stolen time, an earlier form of the rule | 0 in the first 20 s | | |
| 16 logs, rising to saturation | 6 in the first 15 s, then 0 | | |

The last row led to the square root and to stolen time as noise. Those runs also removed members after the load had ended, because the median had left out nodes without a recent sync.

## A quiet machine

One 32-core AMD EPYC machine with one ext4 disk, every member syncing, `failover-short.json`, three alternating runs. The new build had the factor 8, and the highest report. Worst append in ms:

| Fault | 1.2.0 | New |
| --- | --- | --- |
| The middle pauses | 76; 50; 47 | 53; 47; 50 |
| A disk stalls | 57; 43; 38 | 58; 41; 61 |
| The head crashes | 85; 42; 50 | 87; 53; 85 |
| The head pauses | 87; 70; 70 | 89; 71; 89 |

The reported noise was 0, except for 5 ms of disk stalls in one run. The paused head was removed after 32 to 38 ms of silence in 1.2.0, and after 32 to 42 ms now.

## Where a frozen head's wait goes

| Milliseconds after the fault, median | Simulator, quiet | Simulator, 40 times the intensity, shape 2.6 | Separate machines, one fault |
| --- | --- | --- | --- |
| The tolerance | About 40 | 159 | 159 |
| The new epoch | 63 | 195 | About 170 |
| The first commit, or answer to a gateway | 79 | 226 | About 235 |
| The worst append | 95 | 300 | 285 |

The lease was 17 to 128 ms in the simulator, so it runs out during the tolerance. It reached 250 and 500 ms only in an overload, whose backlog took seconds. By count, the steps after the report are about 14 hops and 5 syncs in sequence,
which is 40 ms of the quiet simulator's 45. On separate machines the new head's first answer took 60 to 70 ms, and the rest of the backlog 30 ms more.

A node's first term as head is the slow one: on four loaded cores its first answer took 19 to 99 ms, and that of a second term 12 to 43. A trace showed no class loading and about four deoptimizations.
A warm-up with 4 or 8 times the appends gave 22 to 71 ms in three runs, which is within that noise, so it was not kept.

## What stands in the way

- A chain waits for its slowest member, so a tolerated delay is a wait. But the worst wait without a fault stayed at about 250 ms on separate machines, with and without removals.
  Substituting the standby's sync for a late member's was not built.
- A core thread that is preempted while the echo thread runs counts as busy for 1 s. The heavy noise has waits of 0.7 to 1.1 s without a fault in 3 of 12 seeds, which fit that rule but were not traced.
- A chain that would lack a quorum of sites without the member needs `FAILED`, six timeouts. One such frozen head cost 534 ms in the simulator.

## Wrong guesses

- **That long pauses of whole machines were the cause.** Real-time threads saw none above 40 ms. Short stalls add up along a message's path.
- **That the lease was the limit.** See above.
- **That the first scenario test showed the rule.** It passed without it, because the raised timeouts outlast the noise by 10 s.
