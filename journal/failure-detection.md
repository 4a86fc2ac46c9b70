# One model for failure detection

The rules are in [docs/failure-detection.md](../docs/failure-detection.md).

## Problem

1.0.0 had seven mechanisms with about 40 constants ([culprit-selection.md](culprit-selection.md), [slow-members.md](slow-members.md)).

- A reconfiguration took about 10 ms, and the wait for the timeout 100 ms. A quorum system waits 21 ms for a paused follower.
- A slow member raised its own timeout, up to 2 s, and one that paused 30 ms in every 200 was never replaced.
- Two mechanisms could block each other. With a broken link and an intermittent disk, each new suspicion restarted the timer that the noise
  filter had lengthened, and the chain committed nothing for 120 s.
- Heartbeats were per log, so 4,096 idle logs kept four cores busy.

## Decisions

| Question | Rejected | Chosen |
| --- | --- | --- |
| What is timed | Each log's heartbeats: cost grows with the logs. Probes only when a commit is late: followers cannot notice a paused head. | One probe per peer, fast only while a shared log is in use |
| The timeout | A fixed one: healthy machines trail each other by 10 ms up to 39 times a minute. The suspect's own history: it excuses itself. | Twice the tail of the observer and its median peer |
| One threshold or several | One: it must suit the costliest action. | Three severities, matched to the cost of the action |
| Who remembers relapses | The controller's Raft state: a commit for each probation. The leader's memory: lost at each election. | The observers, in every poll. The controller's decision is a function of the polls. |
| Backoff | Doubling with each fault: a 15 s stutter ends at the maximum. | Growth only if the last window was too short |
| A head that clients cannot reach | A probe from the successor to the client port: it passes a firewall that blocks only clients. | Late clients' reports, together with the absence of appends or a large number of them |

None of the rejected options was built.

## Wrong guesses

Both showed on separate 4-core machines, with one log at 21,000 appends/s and TLS, and in no simulator run.

- **"A handover is cheap enough to try."** A loaded head is always slower than its followers, so the role circulated about every 13 s, and each
  handover cost 300 to 1,000 ms. A head now moves only for a delay that grows with its append rate.
- **The tail as the third highest of 40 intervals of 250 ms.** One handover filled three of them and raised the timeout for 10 s, so a head that froze
  3 s later was removed after 276 ms. Outliers now count per second, and a burst only while it lasts.

In the simulator, the rule for a chain that does not commit first blamed the first member that was behind its predecessor. Polls differ in
age, so that was often a healthy one. It now compares with the commit offset, which stands still.

Learners became ready within a round trip, and then joined before they had the clients' highest request ids. If the last older member
failed in the next milliseconds, the log had to wait for it. A learner now waits up to 100 ms for those ids.

## What a change of head costs

`hot-log.json` (21,000 appends/s, 2,500 clients, TLS) on separate 4-core machines, one run on each of three sets of machines. The head is frozen
at peak. The read-back was cut short, so these histories are unchecked. The rows differ in other changes too, and the last two use Shenandoah.

| Rule for moving a working head | Such moves under load | Worst wait after the freeze, ms |
| --- | --- | --- |
| Slower than its followers | 5 | 420, 2,376, 2,589 |
| Mean delay of 35 ms, a stall of 70 ms, or clients 50 ms late | 5 | 1,425, 881, 11,141 |
| Mean delay of 50 ms for 3 s, a stall of 100 ms (200 for a disk), or clients 500 ms late | 0 | 627, 864, 4,456 |

The third set was seconds behind before the freeze in both of the last rows. In the second row, a handover for waits of 300 ms was followed by waits of 1,425.
In the last row the new epoch came about 100 ms after the freeze, so most of the wait is the new head's backlog.

## Measured on one machine

One log at 6,000 appends/s from 2,000 clients, 5 nodes on one 32-core AMD EPYC VM, every member syncing, no TLS. Three alternating runs of 1.0.0 and of
`19277d7`, which also has all other changes up to then. Worst append wait in ms:

| Fault | 1.0.0 | This model | Target |
| --- | --- | --- | --- |
| The middle pauses | 118, 117, 106 | 51, 34, 43 | 20 |
| The tail is cut off | 111, 107, 112 | 47, 33, 30 | 20 |
| The middle's disk stalls | 108, 98, 101 | 75, 36, 60 | 20 |
| The tail crashes | 13, 14, 14 | 19, 18, 26 | 15 |
| The head pauses | 126, 142, 129 | 73, 63, 61 | 50 |
| The head crashes | 125, 155, 129 | 72, 63, 66 | 35 |
| Appends on a full chain | 85% | 100% | |

Every target is missed. Followers were reported after 8 to 18 ms; the rest is the swap, which was not profiled. It is slower than the
plain removal of a crashed tail, probably because the standby must first receive and sync the uncommitted entries.

4,096 idle logs on four nodes take 0.37 cores on the nodes and 0.17 on the controller leader (one run, on a loaded machine). The leader took 0.53
while it examined every idle log each second.

## Paths that stopped a log for good

A reading of the source against the rule that no single fault may stop a log found three cases, and the simulator a fourth. `ReachabilityScenarioTest` has each.

| Fault | Why nothing reacted | Change |
| --- | --- | --- |
| Nodes cannot reach the controller leader, while the other controllers can | Raft keeps that leader, and after 3 s no head admits appends. | A follower campaigns when most nodes tell it that no leader answers. A rule in the leader was rejected: it cannot distinguish this from stopped nodes, so the role would circulate during every large outage. |
| A head's polls arrive and the replies do not | It counted as live. | Polls say whether replies arrive. |
| A link's round trip stays at 600 ms | After two minutes that was its baseline, so the member rejoined. No lease outlasts such a round trip, and nothing uncommitted showed a stall. | The baseline is at most 250 ms. |
| Clients cannot reach the head, and another member is cut off intermittently | Each delay of the chain discarded the clients' reports. | A delay only stops their clock. |

## What fast removal costs

One log at 6,000 appends/s from 2,000 clients on six nodes. "One machine" is an 8-core virtual machine without TLS.

| Test | Result |
| --- | --- |
| Ten minutes without faults, one machine | 5 epochs, 99.98% on a full chain, and no join had more than 0.3 MB to copy |
| The same on separate machines, of which one was lost during the run | 4 epochs, 99.98%, 0.4 MB |
| Every sync takes 20 ms longer; every link 5 ms; all nodes stutter (two runs) | 0 to 2 swaps in the first 3 s, and none in the next 17 |
| 16 CPU-bound processes beside the whole cluster (two runs) | 5 and 3 epochs in the first 3 s, then 2 and 1 in 37 s. In the first run, late clients made it try two other heads. |
| 12 CPU-bound processes beside the middle, on separate 4-core machines | It left after 0.2, 0.8 and 1.4 s |
| The same beside the head | It left after 4.8 s in one run, and not within 8 s in two, whose p99 was 40 and 37 ms |

The last row misses its target of 1 s. A working head moves only after it has been slow for 3 s, because earlier rules made the role circulate.

## A head beside CPU-bound processes

A starved follower is swapped at its first timeout. A starved head was kept by three rules together: it rarely stalls, it had to be slow for 3 s and
also time out, and its mean delay, which has a time constant of 2 s, had to reach 15 ms at 6,000 appends/s. The last two were chosen for
21,000 appends/s, where a handover costs up to a second. At 6,000 it costs under 100 ms.

A head now hands over as soon as it is slow, if the node's heads together carry at most the rate at which a late follower is swapped at once. Followers say so in
`HeadComplaint.SLOW`, because only they know of a reconnect storm. They must also find each other prompt, which excludes a cluster that is slow as a whole.
The backoff of a former head still bounds the number of handovers. The first version also moved a head during the first handshakes of 2,000 clients,
which close no connection and so are no reconnect storm. The log must now have had appends for 5 s.

In the simulator, a head that is paused for 14 ms of every 20 hands over within 1 s, and did not before. On real processes it took 1.2 and 0.8 s in two runs, on a machine
at load averages of 100 and 215. The change was not measured on separate machines.
It does not cover mild starvation. With 12 busy loops on the head's four cores of a loaded machine, its mean probe delay rose from 4 to only 8 ms,
against a slow threshold of about 19, and it stayed. The kernel's run-queue delay in `/proc/self/task/*/schedstat` could show that case; it was not tried.
