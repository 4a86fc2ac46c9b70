# Late readers behind one slow peer

**Problem.** In the [run to 750,000 appends/s](where-time-goes.md), two readers of one log got half of its append rate for 20 s, and fell 20 s behind. Their machine was a third idle.
Their member sent 90 MB/s then, and 248 MB/s when they caught up. Its successor's host stole a core.

A reader that has left the cache gets a share that halves, down to 4 MB/s, while any link to a peer is backlogged. That protects a node's uplink. It gains nothing if the peer is the bottleneck.
I inferred that cause from the rates; the run has no metric of the share.

| Option | Result in the simulator, with 8 MB/s of appends |
| --- | --- |
| Before | With a removed member behind a link of 50 KB/s, a reader had 38 of 122 entries, and fell further behind. Such a link makes progress, so no timeout closes it. |
| A member refuses a reader whose lag grows while it is throttled, which moves it | 32 to 34 of 122: the head's link to that node was backlogged too. Behind a slow member that stays, the controllers reordered the chain, and readers caught up without the rule. Not kept. |
| Guarantee a late reader the append rate | Not built. Many readers would then starve a chain on a narrow uplink. |
| **Only links to current members count** | All 122. Copies, which yield to the same signal, no longer wait for such a link either. |

I first suspected the link to a paused member. Its kernel accepts the few megabytes until the removal, and a replay kept 550 to 1,030 MB/s through a pause of 14 s.

That left open a member whose link is backlogged in bursts, too briefly for a new epoch. The rest of this entry solves it.

## Reproduction

At full size the worst delivery took 14 s, and on one log of 21,000 appends/s a frozen head cost readers 6.1 s and appends 0.2 s.

The *simulator* figures below have a log of 27 MB/s, three readers with the client's defaults, round trips of 6 to 12 ms and uplinks of 250 MB/s, unless stated. A *stall* limits a follower's input to 1 MB/s for 20 to 100 ms.
`measure-late-readers` runs real processes, without TLS, behind a tunnel that delays packets and stalls machines. On three shared cores at 20 MB/s, with a replay, uplinks of 800 Mbit/s and 15% of stalls,
pauses of the readers of 0.5 and 3 s left them 4 to 6 s behind for the rest of one run. A second run of the same build recovered.

Failovers were not the cause. In the simulator, a frozen or crashed head, middle or tail cost readers at most 23 ms more than appends, before any change.
A fault only pushed a reader out of the cache, and it then could not return. There were six reasons.

| Cause | Evidence before | After |
| --- | --- | --- |
| The readers' rate halved in 20 ms of backlog, and doubled in 100 ms. So it sank to 4 MB/s once backlogs took a sixth of the time. Beyond 10 s of lag it doubled in 1 s, and 2% sufficed. | A reader 12 s late, 30% of stalls: 14.7 to 17.4 s behind 6 s later, in 4 of 5 seeds | Caught up in 3.9 to 5.8 s, in all |
| The allowance of three times the log's rate permitted one read for each flush, and saved nothing. Commits in bursts of 20 ms left 19 MB/s of it. | By reading and arithmetic | Saved up to 64 reads. Not measured alone. |
| Replays yielded to chain links only, and a tail has none. | Two replays on uplinks of 2.5 times the log: a tailing reader was 2.1 s behind without a fault, in 2 of 5 seeds | At most 148 ms. The replays got half as much in those seeds. |
| A reader's own pause counted as its member's silence. It left the member that retained its entries in memory, and with the second pause it reached the head. | Three pauses of 0.6 s: 5 moves of 3 readers. After a pause of 3 s, 0.9 to 1.7 s to catch up. | No move; 0.9 s, which is the uplink's limit |
| A member that delivered too slowly, but was never silent, was never left. | 250 ms more on its path to the readers: 2.9 to 3.1 s behind after 6 s, and growing | The worst delivery is 0.8 s |
| A gateway renewed its 1 MiB of credit at a member only when half was used. | Round trips of 10 to 20 ms: 1.3 s to catch up after a pause of 1 s | 0.67 s. With 2 MiB it is 0.32 s, but a slow device's queue doubles; not adopted. |

The benchmark had a part too: a replay shared its thread, and so its connections, with a tailing reader of the busiest logs. Replays now have their own. I did not measure that alone.

## One rule for the network

The difficulty is that a backlog looks the same whether the node's uplink or the peer is the bottleneck. Yielding helps only in the first case.

The signal was also half blind. It began at 576 KiB, and a head's smallest window is 512 KiB, so a chain that readers had starved could fit into its socket.
With 16 replays on uplinks of 2.5 times the log, appends were 2.6 s late and growing in one of five seeds. `BacklogTimer` now asks the kernel for its unsent bytes, and counts from 256 KiB.
A lower `TCP_NOTSENT_LOWAT` would do the same, but leaves a fast link idle whenever its thread is late. Copies' links no longer count.

Two seeds each, with the boundary between late readers and replays at 3.5 s to shorten the runs. The second and third row counted a backlog from 128 KiB.

| Rule | A reader 3 s late, 50% of stalls: seconds to catch up | 16 replays on narrow uplinks: worst append, ms |
| --- | --- | --- |
| Before | Never; 1.2 | 58; 137 |
| Both rates double in 20 ms | 1.1; 1.0 | 146; 383 |
| No rate: readers only wait during a backlog | 1.2; 1.2 | 2,950; 2,484. Each end of a backlog releases megabytes for every reader. |
| Wait, and then twice the recent mean rate | 2.3; 3.6. With 30% of stalls, a replay did not catch up in one seed. | 261; 158 |
| **Wait, and then three times the recent mean** | 1.4; 1.2 | 414; 220 |
| A floor of 1.5 times the append rate | Not built: two readers would take the bandwidth that `replaysLeaveTheChainLinkItsBandwidth` reserves for the chain | |

The chosen rule needs no guess about the cause. If the readers cause the backlogs, their mean becomes the spare capacity, and bounds their bursts. If a peer does, they lose only that time, up to two thirds of it.
Both classes of readers have this rule with the same constants; they differ in what they yield to.

**Cost.** With the real boundary of 10 s and five seeds, the worst append beside 16 replays was 56 to 122 ms, and once 2,610, before. It is now 92 to 219 ms. The worst delivery there fell from 4.4 to 0.64 s.
A catch-up on wide uplinks costs appends nothing in the simulator: the worst stayed at 30 ms.

Readers in the cache remain unlimited. An uplink that can carry a log's readers at all gives its chain the log's rate as its fair share.

## Leaving a slow member

`LagTrend` compares elapsed time with the advance of the entries' timestamps. It excludes time in listeners and time for which the thread's timer was overdue, so a slow or starved consumer stays where it is.
A first version required consecutive intervals of growth, and missed a slow member in one of two seeds with stalls, so it now sums the growth. Such a reader never moves to the head, and returns to its member after the usual penalty.
An interval must contain a whole credit, so a device on a narrow link discards less by a move than it has received. A member that delivers 1 MB/s is therefore left only after 12 s.

## On starved machines

Five seeds of 14 s for each case, after the changes. With `HeavyTailedNoise` at four times its measured frequency, the worst delivery exceeded the worst append by at most 17 ms, or 57 ms through gateways. With `StealingHosts` it was 10 ms.
Readers that were paused for two thirds of the time, for up to 0.6 s at once, waited at most 0.63 s longer than appends. So what remains of a late delivery is a late append, or the reader's own machine.

## Real processes

`measure-late-readers` at 27 MB/s with entries of 8 KiB, without TLS, on 10 or 11 cores of a 32-core AMD EPYC machine; every member syncs. Three alternating runs of 23b59237 and 3bcb74fc.
The later build also has other changes of the failure policy. Cells are the phase's worst delivery, and its worst append in parentheses, in ms.

| Setting and fault | 23b59237 | 3bcb74fc |
| --- | --- | --- |
| Round trips of 8 ms: the readers pause for 3 s | 3,047 (71); 3,146 (59); 3,031 (53) | 3,031 (54); 3,047 (50); 3,031 (55) |
| The head crashes | 205 (152); 295 (167); 262 (190) | 216 (173); 249 (182); 241 (165) |
| Also a replay, uplinks of 1,100 Mbit/s, and each node stalled for 15% of the time: the readers pause for 0.5 s | **4,620** (1,343); 590 (557); 631 (457) | 721 (705); 762 (754); 655 (643) |
| They pause for 3 s | 4,391 (954); 3,588 (1,589); 3,588 (934) | 3,064 (684); 3,293 (995); 3,293 (823) |
| The head freezes 8 s later | 1,556 (1,548); **2,212** (1,245); **3,883** (1,303) | 1,303 (1,262); 1,229 (1,212); 852 (799) |
| Those stalls at round trips of 14 ms, without a replay or a cap: the readers pause for 3 s | 3,490 (545); 3,162 (1,065); 3,293 (319) | 3,260 (795); 3,211 (856); 3,228 (770) |

A reader that is still late when the pause of 3 s begins has both in the earlier phase's figure, as in the 4,620.

In the last row the appends' p99 rose from 249-449 ms to 647-688, and I suspected the catch-up from the cache. So I compared one later build with and without only the changes to pacing and moves, three times each.

| Phase with the pause of 3 s, ms | Without | With | With, and readers in the cache paced too |
| --- | --- | --- | --- |
| Round trips of 14 ms: append p99 in runs without a new epoch | 729; 664; 643; 643 | 782; 676; 668 | 655; 655 |
| Replay and capped uplinks: append p99 | 745; 1,057; 905 | 860; 791; 934 | |
| Its median delivery | 2,802; 2,490; 3,113 | 1,589; 1,581; 1,556 | |
| Its worst delivery | 3,801; 4,080; 4,850 | 3,998; 3,293; 3,457 | |

So the guess was wrong. The stalls are seeded, and the lower figures belong to runs in which a removal had changed the chain. Pacing the cache gains nothing measurable, and was not kept.

## What stands in the way

On separate machines, after 5 s at twice the cluster's capacity, one log's readers were 18 s late. Its three readers shared one load machine, needed about 220 MB/s, and caught up at about 270 while that machine was 20% idle.
I infer that its tunnel was the limit. The other logs' worst delivery was 10.8 s, and the worst append 9.2 s.

Three of those logs needed 5 s more to catch up, because the allowance follows the log's present rate, which had fallen to a fifth. An allowance by the rate of the backlog itself would be faster,
but would leave the replay of a freshly loaded log unpaced. It was not built.

## Packets between nodes

Twelve nodes at 50,000 appends/s made 39,900 writes a second to peers, with 51,300 messages. Of those, 19,400 were probes and their replies, so between 20% and 49% of the writes carried nothing else.
A probe that waits for the next batch or reply could halve them, by arithmetic. That is under a tenth of a node's packets, and it would change when the detector sees a silence. It was not built.
