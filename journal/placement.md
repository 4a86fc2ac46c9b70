# Placement by load and capacity

## Problem

The planners counted replicas and heads. A new node got 0 of 36 busy replicas from `cluster rebalance`, because the empty topics came first and evened
the counts. At full size the busiest log's head saturated a 4-core machine and stayed for 28 s. Only a node without any role became a standby, so with
1,024 logs on 150 nodes there were none.

## What a node's load is

| Option | Verdict |
| --- | --- |
| Balance the measured CPU | Not built. The measurement follows each move with a delay, includes the compiler and neighbours, and says nothing about which log causes it. Nodes that share a machine all report the same noise. |
| A capacity in appends/s for each node | Not built: a constant of one machine, or a setting that nobody maintains. |
| **Work per core, from the logs' rates; the measured utilization as a veto and a trigger** | The effect of a move is known before it is made, so each rule lowers a potential and the moves end. |

The utilization is the machine's, from `/proc/stat` for the processors in the affinity mask. In the full-size run the JVM had 0.9 of the 2.9 busy cores, and the host
stole 0.3 more, so the process's own time would have shown an idle node. The JDK's `getCpuLoad` ignores both steal time and `taskset`.

The weights (a head is three followers; 4 KiB cost as much as an append) are guesses from the simulator's cost model. They were not fitted.

## Heads

The trigger is saturation or a lasting backlog, but neither says whether another node would do better.
The test is relative: more processor time available for the same work. Equal nodes never pass it, so a log that overloads every member does not circulate.
The kernel's work for a head's sockets looks like a neighbour's and follows the head, which is why a second such move waits 10 minutes.

Saturation alone was the first trigger. It would have missed the head in [full-load.md](full-load.md), which fell behind at about 82%.
The first backlog rule then moved a head between equal machines at 50% and 35%, which cost 541 ms with 12,000 clients: the kernel's share alone met a margin of 15%.
It now needs 70%, and the margin is 40%. That was not run on separate machines again.

## Replicas

`Imbalance` sums the squares of work per core, bytes per disk and member count. Head work is left out: with it, a new node, which has no heads yet, would get
about 1.6 times its share of replicas (arithmetic).

- A dead band instead of a penalty per move was rejected on paper: it is no potential, so repeated rebalances need not end.
- Bytes in proportion to the disk gave a node with 2.5 GB nothing beside nodes with 1 PB, though one replica fitted. Disks above four times the mean bytes now count as equal.
- Automatic moves to a former holder use the same measure. With counts alone they would undo a rebalance, whose source holds its copy for another minute.

## Standbys on shared nodes

A standby takes only what is spare, and the thresholds for taking and leaving are far apart, because each return copies the whole log.
The target deployment's peak is 2.7 times its mean, so a node at 35% by night is saturated by day. It would copy and delete standbys daily, hence the day without one.
That memory is the leader's, so a leader change can repeat one such cycle.

What failed first, in `SharedStandbyTest`: a restarted node had no role, so it counted as the reserved spare, and its 8 logs were copied elsewhere (8 GiB; now 0).
Learners also counted as running copies, which would have blocked every drain onto a node with two standbys.

A move suspends the log's standby, because the standby would otherwise fill the vacancy in place of the target. It is taken back afterwards without a full copy.

**Not measured:** what shared standbys cost on real machines. By arithmetic it is a fourth replica: a fifth more work, and a third more disk.

## Controllers

The target is under 1 core for 1,024 logs on 150 nodes. On a quiet machine it is met before the standbys exist (0.77) and **missed while they are assigned** (1.00 to 1.07). The steady
state with all standbys was measured only on 3 cores of a busy machine: 1.07, where the same run had 1.05 before the standbys. 1.1.0 was not run.
In a profile of the leader, 30% of the samples decode polls, 28% plan logs and 3% track their load. Planning a settled log every second is the next thing to remove.

With 4 of 150 nodes lost, the last failed member was removed after 351 ms, and 70 nodes received replicas, at most 3 each. On the 3 cores, beside a compilation,
the leader fell 1.2 s behind in that phase and removed a live member.

## Moves without a fault

`average.json` had 1 to 5 epochs in each run, and overload runs up to three, some during the backlog. Each handover of a busy log is a wait of its own, and a gain of 15% in work per core bought nothing measurable.

| Option | Verdict |
| --- | --- |
| Move only from a node above 70% | Rejected on paper. The move would then come at peak, when it costs most, and not while the load is still rising. |
| Move only for a measured gain in utilization | Rejected on paper. It lags, and nodes on one machine report the same. |
| **A gain of 30%, never in a backlog; moves for counts only off peak** | Chosen. Ratios of work do not change when all rates rise, so the moves end early. |

After a fault at peak, the counts used to be restored 10 s later, with one or two more epochs for each log of that node (12 logs in `LoadBalanceTest.restoresTheCountsAfterAFailureOnlyOffPeak`; now none until the load falls).
A site's heads still return at once, because its loss would otherwise take more than its share.

A shared standby now starts after 20 s of load instead of 60. In the model, all of 64 logs on 70 nodes then have one 35 s after the load starts, and none had before.
One run of `average.json` at `d4454cca` had no epoch, on a machine whose host delayed it (p99 561 ms).
