# One failure policy without rate thresholds

The rules are in [docs/failure-detection.md](../docs/failure-detection.md). They replace parts of [the earlier model](failure-detection.md).

## Problem

A probe waited behind batches and for the peer's core thread, so a backlog looked like a fault, and each removal added to the backlog
([K22](bugs/saturated-reconnect.md), [t10-2](bugs/large-entry-on-slow-links.md)). The earlier fixes raised thresholds with the log's rate, from one machine's capacity: at 21,000 appends/s a frozen
member stayed for 110 to 135 ms on separate machines, and one that was cut off from its peers for 1 s. Below 8,000 appends/s nothing protected a busy member.

## Decisions

| Question | Rejected | Chosen |
| --- | --- | --- |
| Busy or stopped | Any arriving byte as progress: it hides a link that fails in one direction, and a busy core thread sends nothing. It remains below cluster version 4. All probes on their own thread: up to 2,000 more wake-ups a second on each node. | Echoes on their own connection and thread, only while a probe is late |
| A busy head, or one behind a narrow link | Detecting reconnect storms at the followers: it missed overloads and expired during long storms. A veto after any recent append: it keeps a head with a narrow link. | The head times a task through its own queues. It reports that in a field that 1.1.0 ignores from a head, so no format changed. |
| Clients that are late after an outage, or at the start of a load | One timer for each case | The log's commit rate against its own last 2 s |
| Whether a change helped | Comparing commit latency: the head that measured it is gone, and the backlog of the change itself spoils the first seconds | Whether another change is needed soon |
| A saturated link | Minimum rates and frame sizes | One end leaves after 3 s, under the backoff. If all links are slow, the backoff ends the changes. |
| A large batch on a slow link | Fragments and a scheduler for each peer | Its stream moves to another connection, and TCP shares the link |

None of the rejected options was built. The review proposed deleting `Slowness` and `OVERLOADED` too. Both stay: a member with 10 ms more on its link is never silent,
and a head behind a narrow link still admits appends.

## What each part gained in the simulator

`SaturationScenarioTest.keepsTheChainThroughAReconnectAndAnOverload`, first seed, as the parts were added:

| State | Epochs without a fault |
| --- | --- |
| Echoes, the head's report and the backoff | 2 swaps: a disk at 10 ms, and a follower silent for 17 ms |
| No swap at the first timeout under a busy head; the core thread's delay is not counted as the disk's | 1 handover |
| An idle replica's gap between ticks no longer counts as a time with late clients | 0, also on nine more seeds |

## Wrong guesses

- **That a member whose poll is overdue has stopped, so that no backoff need protect it.** On links of 100 KB/s polls are late too, and members were removed
  dozens of times in two minutes. An overdue poll now counts only if the chain has no slow link.
- **That delays during a slow transfer should be ignored altogether.** The timeout then stayed at 8 ms on links whose packets took 200 ms, and the head was removed
  whenever a backoff ended: a 1 MB entry committed in 1 of 3 seeds. With echoes in the timeout's statistics, and fewer probes on such links, it commits in 9 or 10 of 10.
- **That three busy seconds mean saturation.** One entry of 1 MB at 400 KB/s caused 3 or 4 epochs. Saturation needs more than one frame.
- **That one late sync justifies a swap.** On separate machines a healthy member was removed for 9 to 11 ms. A disk now needs `STALLED`, or repeated timeouts.
- With the backoff, a wrong guess between the two ends of a slow link costs more. Links of an earlier burst, at 1.4 to 1.5 times the slow rate, misled the guess
  in 3 of 25 seeds, so `SlowLinks` now counts links up to 1.25 times.

## Real processes

One 32-core AMD EPYC machine with one ext4 disk, every member syncing. Three workloads ran side by side on their own cores, alternating with 1.1.0. The first run of each
version was cut short by a time limit, except one, and `gray-failures-short.json` and `storm.json` gave no report within theirs. Worst append in ms:

| Fault | 1.1.0 | This policy |
| --- | --- | --- |
| 21,000/s, 2,500 clients, TLS: the middle pauses | 145; 179 | 261; 68; 78 |
| The tail is cut off from its peers | 1,458; 791 | 231; 191; 229 |
| The head pauses | 303; 234 | 247; 216; 223 |
| The delay at which the middle, the tail and the head were removed | 74 to 92; 575 to 971; 100 to 151 | 13 to 15; 16 to 48; 36 to 44 |
| `failover-short.json`: the middle pauses; crashes; the tail is cut off; a disk stalls | 39, 40; 60, 36; 82, 57; 43, 75 | 54, 45; 52, 48; 42, 57; 94, 74 |
| Then the head pauses | 101; 83 | **1,212; 1,229** |

The last row showed a design error: every removal was charged, also that of a crashed or paused member, so five real faults in 20 s started a long backoff.
A change is now charged only if its member polls again within a second, and an overdue poll overrides the backoff unless the chain has slow links.
`BusyLogFailoverTest` has both cases. On separate machines, two swaps for a sync of 2.5 to 4.6 ms led to half of the adaptive timeout in the threshold for slowness. That was undone: the swaps went on, and a head with syncs of 70 ms, which raises that timeout, stayed for 4.9 to 5.2 s instead of 2.2 to 3.5. The table predates these changes.

One run each, without a fault: `overload.json` removed nobody, and the balancer moved six heads. `300-processes.json` had no epoch in its steady phase,
where 1.1.0 had removed 6 to 35 members, and 31 epochs in the first 17 s of its warm-up, for delays of 0.3 to 1.5 s on the saturated machine.

The cause of the slower pause of a head after the correctness fixes (59 to 68 ms against 52 to 57) was not found. The detector's and the lease's code had no change that affects it.

After the corrections, both short workloads ran once at 1,500 appends/s with all processes on three cores of a loaded machine. Each fault of `failover-short.json` caused one epoch,
and the paused head cost 239 ms. In `gray-failures-short.json` the stuttering member left after 0.5 s and the head with the narrow link after 0.9 s. The members with 10 ms more on their
disk or link stayed, at a steady p99 of 30 ms; those two cases have not run on a quiet machine.
