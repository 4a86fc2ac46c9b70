# When all disks are too slow for the load

**Problem:** 12 nodes with 8 uneven logs got 50,000 appends of 1 KiB a second, and a token bucket capped each disk at 8 MiB/s for 10 s. They acknowledged 10,500 a second with 1.2.0 and 17,400 with 7892a5a0, removed 14 to 18 members, and started copies.
A capped disk shows no delay until its bucket is empty. So the median peer looked healthy, the bottleneck looked faulty, and its removal made the next disk the bottleneck.

## The limit

Each disk carries 7,800 entries a second. The limit is the largest sum of the logs' rates that keeps every node below that, without exceeding any log's demand.

| Placement | Limit | Share of 12 disks / 3 copies |
| --- | --- | --- |
| Two members a node, and every log wants at least half a disk (Zipf 0.4) | 31,000/s | 100% |
| The same with eight standbys that keep up | 23,500/s | 75% |
| Zipf 1.3 at 1.2 times the capacity, in the simulated placement | | 82%, because one log has only three disks |

So 80% needs the standbys to give way. Other overhead does not matter here. An uncapped node wrote about 11 MB/s beside its entries, which we attribute to each sync: zeros (3.5 MB/s at most), the rewritten last page and the file system's journal.
A saturated disk has few and large syncs, and then the whole cluster wrote 3.18 bytes for each acknowledged one.

## Chosen

1. **`DiskBacklog`.** A node reports the decaying peak of its writes' wait, from 50 ms and 256 KiB. It reports none if a sync is 2 s slower than 1 MiB/s, so a stalled disk still leaves.
2. **`DiskOverload`.** While a quarter of the busy nodes and at least three, in two sites, have a backlog, the controller withholds the suspicions of their disks. Any disk with a backlog gets 150 ms for the others' reports. `StallRule` subtracts twice the backlog.
3. **A standby yields** from a backlog of 150 ms, if its node has members. It stops following and copying, and later copies what it missed.
4. A learner with a backlog is ready once it has received the commit offset. Otherwise a removed member never returns, because the short chain outruns it.
5. A node with a backlog gets no move and no new standby.

## Measured

Simulator: 12 nodes, 8 logs (Zipf 0.4) with standbys, 1,250 devices, entries of 8,000 bytes, 4 MiB/s a disk with a burst of 2 MiB and a refill interval of 100 ms, 1.5 times the capacity for 10 s, round trips of 2 to 4 ms. One seed each.

| Build | Share of the capacity | Removals | Bytes written for one acknowledged |
| --- | --- | --- | --- |
| All but the withheld suspicions | 61% | 31 | 5.3 |
| All but the yield and the 150 ms | 64% | 3 | 4.7 |
| All but the 150 ms | 74% | 3 | 4.1 |
| All | 90% | 0 | 3.6 |

| Other inputs, with all | Share | Removals |
| --- | --- | --- |
| Another seed; a refill interval of 5 ms; 1.15 times the capacity | 87%; 92%; 86% | 0 |
| Zipf 1.3 | 74% of 82% | 0 |
| **Round trips of 1 to 2 ms; of 0.4 to 0.8 ms** | **74%; 70%** | **5; 4** |
| Only one disk is capped | Its logs' worst wait is 181 ms, and 104 ms without the 150 ms | Its 2 |

Real processes: `measure-capped-disks`, with all 12 nodes on 4 cores of a busy virtual machine, one ext4 disk, every member syncing, and cgroup caps of 8 MiB/s.

| Build | Share of the capacity | Reconfigurations | Bytes written for one acknowledged |
| --- | --- | --- | --- |
| 7892a5a0, three runs | 63%; 59%; 64% | 7; 21; 3 | 4.26; 4.82; 4.32 |
| a706fd1a, alternating with the last two of those | 95%; 95%; 95% | 0; 0; 0 | 3.19; 3.17; 3.18 |

On separate machines, f6b1b4c3 removed no member for its disk, but acknowledged only 19,700 a second. `Starvation` blamed stolen time for the wait and shortened two chains, and one disk was idle. It now ignores a wait that a backlog explains.

## Not chosen

| Option | Why not |
| --- | --- |
| Only withhold the suspicions | With all disk evidence switched off, standbys left 68%, against 92% when they yielded. |
| Bound the bytes of a sync | Not built, because those 92% left little to gain. It would shorten a log's gaps between commits, which are 0.7 to 2.9 s. A fixed bound caps a disk with slow syncs: 1 MiB in 100 ms is 10 MB/s. |
| A window of the head that follows the commit rate | On paper. It collapses once the fixed latency exceeds its target, as on starved hosts, and many logs' minimums add up. |
| Tolerate a multiple of the usual sync time | On paper. The waits of saturated disks differ by a factor of 20, since the bottleneck holds whole windows. |
| Let each node judge by its peers | On paper. One observer that sees too few saturated peers suffices for a removal. |

**Wrong guess:** that a swap with the standby at the start is harmless. It leaves one node with three members and another with one, which cost 16 points. Deciding at the controller's next tick, up to 50 ms later, also caused six removals.

## What remains

The first disk to empty its bucket looks exactly like one that has stalled. Where a change costs so little that a stall of under 60 ms justifies it, the first few disks leave before they can report a backlog (`first-capped-disks-leave`).
Waiting longer there would add about 100 ms to every real stall of a disk.

Random runs cap one disk or all, but their entries are too small for a backlog. With its 256 KiB lowered to one byte, 1,499 of 1,500 seeds from 540000 passed on d6f59ff7, and the other fails without that change too.
