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

## Details behind docs/failure-detection.md (1.2.0)

### Busy or stopped

A node probes its peers twice in each timeout while a shared log is in use, and otherwise every 200 ms. A probe waits behind batches and for the peer's
main thread. When one is late, the node also sends **echoes**, which have their own connection and thread. Echoes start once the cluster's upgrade is finalized.

A peer's **delay** is the time for which it has answered neither, beyond the link's normal round trip, or the age of its oldest unsynced write.
A delay that the observer shares is discounted, and so are up to 200 ms while a batch is arriving over a slow link.
A peer that returns only echoes for 1 s has failed, and so has a link with a round trip of 500 ms.

The **timeout** is twice the delay that the observer, its median peer, or its median peer in the same [site](../docs/sites.md) as the suspect reaches every few seconds, up to 500 ms.
So a slow member cannot raise its own timeout, and a cluster or a link between sites that is slow as a whole removes nobody. It is 200 ms in a process's first 5 s.

| Severity | Delay | With two observers, it justifies |
| --- | --- | --- |
| `LATE` | The timeout | Swapping a silent middle or tail with a standby, unless the head is [busy](../docs/failure-detection.md#slow-members-and-overloaded-heads) |
| `STALLED` | Two timeouts plus `failure-timeout`, or a closed connection | Any swap, a shorter chain, or another head. A head's disk gets 100 ms, and a head of under 5 s stays while it polls. |
| `FAILED` | Six timeouts and at least 250 ms, or a closed connection that is confirmed | Any change, also with one observer or in an idle log |

The controller counts as an observer if the member's poll is overdue. It removes the member that is implicated with most others. Of the two ends of one link,
it takes the one with more slow transfers, and otherwise not the head.

| Other evidence | Removed |
| --- | --- |
| A member restarted, diverged or was declared lost | That member |
| The head does not poll | The head, after 1.5 s |
| A middle or tail does not poll | It works on, and leaves with the next epoch or is replaced after 10 s |
| No commit for 1.2 s, and no batch is arriving | The members with stalled disks, unless all have them; otherwise the first that lacks the entry, and then others in turn |

If a third of the nodes, and at least three, stop polling together, that alone decides nothing for 5 s.

### Backoff

A change has gained nothing if its log needs another one soon. When a log removes or demotes a member twice within 10 s, and each polls again within a second, it backs off for 1 s.
Each further such change quadruples that, up to 5 minutes, until the log has gone without one for 10 s plus twice the backoff.

During a backoff the log makes no change for slowness or balance, and a member's delay must also reach a sixteenth of the backoff, at most 1 s.
If two observers agree, the limit is 100 ms, unless a link takes longer for 256 KiB. A member that has crashed or is stopping leaves at once. A new controller leader starts without backoffs.

### Readmission

After a fault a node is on **probation** until it has had no delay for 50 ms. Each relapse within 3 s quadruples that, up to 13 s. Status shows a node on probation after a stall as `BACKOFF`.

| The chain | Admits a learner that is |
| --- | --- |
| Has its full length | Neither late nor slow, and not on probation |
| Is short | Not stalled, nor on probation after a stall |
| Cannot commit | Not failed |

#### How clients follow a new head

Clients hold a long poll for the route at the followers. A follower that is not the new head answers 50 of them in each millisecond, so the new head
can work off the resent appends. Readers are answered first, and so are clients that have reported a late append. A subscription leaves a removed
member for a follower to which it is already connected.
