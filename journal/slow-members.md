# Members that are slow but never stall

## Problem

In the first full-size run one head was overloaded for a minute and set the cluster's p99 to 473 ms
([real-machines.md](real-machines.md)). It answered every heartbeat, so nothing replaced it. This is the design of 1.0.0, which
[failure-detection.md](failure-detection.md) replaced.

## Options

Only the chosen one was built.

| Signal | Weakness |
| --- | --- |
| Shorter stall timeouts | One outlier would remove a member. |
| Append latency, reported by clients | A device's radio link is slower than any node. |
| Commit latency at the head | Names no member, and misses the queue in front of the head. |
| The machine's CPU pressure | Blind to disks and links. |
| Each node's mean sync, round trip and client-thread delay, compared within a chain | Chosen. Needs no timeout that fits all hardware. |

| Action | Weakness |
| --- | --- |
| Remove it like a failed member | The chain is short, and it rejoins 200 ms later. |
| Replace it like a draining member | Appends stay slow for the whole copy, which takes hours. |
| Always replace it | A log that overloads every head would be copied again and again. |
| Hand over its heads, then replace it if it is still slow, without waiting for the copy | Chosen. |

## Measured

`slow-member.json` on one 4-core AMD EPYC VM, every member syncing, in three alternating runs. The head's syncs take 40 ms longer.

| From 12 s after the fault | p50 ms | p99 ms | Worst wait before that, ms |
| --- | --- | --- | --- |
| Before (`b736bed`) | 64, 65, 65 | 84, 85, 85 | 107, 95, 106 |
| After, with other changes of the same hour | 1.5, 1.7, 1.5 | 5.0, 8.0, 6.0 | 221, 190, 162 |

The handover came after 4 to 5 s. As a middle, the node then had writes waiting for two syncs, and was removed as stalled.

On separate 4-core machines, CPU-bound processes were started beside the head. These runs were too noisy to compare.
With three of them at a high priority, the head's client delay rose from under 1 to 130 ms and its round trip only from 5 to 14 ms, which is
why the client threads are timed. Hard starvation mostly trips the stall detector first. **Mild starvation was missed**: in one
run p50 went from 20 to 60 ms with no handover. An overloaded network path shows only in part: at a p50 of 28 ms in one run, the
head's nearest round trip in another at the same rate was 5 ms.

## Mistakes

- A node that had been an outlier as head, and had just lost that role, was replaced at once. The count now starts again.
- A reviewing model found that two slow members could leave during one copy, so that one member held the whole log. There is now a
  floor of `min_chain_length`.
- Every head went to the next member. After three faults among 64 logs, two nodes were slow only because they had 21 heads each. A third
  then got 38 and fell 7 s behind. The target is now the member with the fewest heads, up to a limit.
- On a machine at a load average near 90, a node without a fault gave up its heads for a client delay of 22 ms.

## Removals under overload were not slowness

`overload.json` removed 20 to 50 members a run, and I had blamed the shortage of CPU. The collector's log showed pauses of 130 to
1,280 ms, each in a collection that enlarged the heap: with `AlwaysPreTouch`, the new pages are touched inside the pause. The
detector was right, and the fix is a heap of fixed size.

## Heads gathered through successive failures

A failed head was followed by the next member, nodes rejoin as tails, and the balancer waits 10 s after each failure. In the controller's
model, 6 nodes with 64 logs each paused in turn, 6 s apart. The mean is 10.7 heads a node.

| Successor | Most heads on one node |
| --- | --- |
| The next member | 32 |
| The fewest heads, among members that have polled for 10 s | 23 |
| The fewest heads, among members that are not in backoff (chosen) | 16 |

After a single crash, the first two gave 14. When the tail becomes head, clients resend the appends that had reached only the middle.

## Details behind docs/failure-detection.md (1.2.0)

### Slow members and overloaded heads

A head is **busy** while requests wait 20 ms in its threads or its admission queue, a commit takes 100 ms, or its log commits clearly more than in the last seconds,
as after an outage. A busy head hands over for none of the reasons below, unless it commits nothing for 10 s.
When 200 and a tenth of a node's clients disconnect within a second, it reports nobody as slow or as keeping many clients waiting, until they have caught up or for at most a minute.

| Evidence | Action |
| --- | --- |
| Two observers find a member **slow**: three timeouts in half a second, or link or disk delays of three times the median peer's plus half of `failure-timeout` | A head hands over. A middle or tail is swapped with the standby, or after 3 s replaced by a spare. |
| A link has been the bottleneck of its batches for 3 s | One end is removed, also under a busy head |
| For 0.5 s, most clients, or at least 8 and 2%, report waits of 500 ms, or of 50 ms while commits fall | The head hands over |
| A client is late for 0.5 s and the head admits no append, or for 5 s it rejects a credential that most members accept | The head hands over, also during a backoff |

A node that was slow for 3 s, or had to hand over, is `SLOW` for 20 s, and four times as long after each relapse, up to an hour. It is then the last choice for the role that it lost.
