# Runs on separate machines

The hardware, the commands and the current figures are in [`results-1.0/real-machines.md`](results-1.0/real-machines.md). This file
has the earlier runs and what they changed. A model ran all of them.

## Problem

One machine cannot lose power, has no one-way partitions, and gives round trips of 50 µs. Separate virtual machines have
all three, at a price: their traffic passes through a user-space tunnel that takes about 60% of a core for 6,000
appends/s, and their hosts are shared.

## Random faults

| Commit | Controllers, nodes | Faults | Appends | Result |
| --- | --- | --- | --- | --- |
| 1594b70 | 3, 6 | 48 | 809,808 | No violation, nothing unacknowledged |
| soon after 1594b70 | 3, 6 | 137 | 1,318,335 | No violation, but **143,741 unacknowledged**: two restarted controllers never caught up |
| 4664fc3 | 5, 6 | 45 | 1,075,195 | No violation, nothing unacknowledged |
| 75e8608 | 5, 6 | 40 | 750,057 | The same |
| 072d22b | 5, 6 | 209, 43 of them power losses of all nodes | 2,950,292 | The same; the longest wait was 32 s |

The second run found a defect that loopback cannot show. After a power loss nothing closes the peer's connections, and
the leader kept its half-open gRPC channels for ever. `699334a` replaces a silent channel; see
[controller-raft.md](controller-raft.md). The third run came before that fix and passed, which shows how little one run
of 45 faults proves.

## Scale

| Commit | Size | Load machines | Appends/s | p50, p99, max in ms | Note |
| --- | --- | --- | --- | --- | --- |
| about 1594b70 | 1/16 | not recorded | 25,042 | 10.2, 33.5, 135 | With ZGC, other runs had a p99 of 54 to 170 ms against 30 |
| about 1594b70 | full | not recorded | none | | Failed; see below |
| 696a0c9 | 1/16 | 2 of 8 cores | 25,032 | 7.7, 21.0, 77 | The class cache no longer pins methods at the first compiler tier |
| 696a0c9 | one log, 4-core nodes | 2 of 8 cores | 27,400 | 21 to 26, 108 to 165, 412 | The head used 71% of its machine, half of that in the tunnel |
| 83d0fab | 1/4 | 6 of 8 cores | 99,898 | 12.9, 62.0, 268 | One load machine stalled for 618 ms |
| 98bdb0c | 1/16 | 4 of 4 cores | 25,014 | 5.6, 16.1, 44 | G1 and paced core threads |
| 98bdb0c | full | 64 | 399,862 | 10.9, 473, 1,696 | One overloaded head; see below |
| 8d06b06 | 1/4 | 16 of 4 cores | 99,914 | 9.6, 30.3, 134 | |

Each row is one run on other machines, and several things changed between rows, so no row isolates one change.

**The first full-size attempt overloaded the controllers.** A node that got no confirmation within 450 ms polled all
controllers every 45 ms. That saturated 2-core controller machines, which delayed confirmations further. With the
amplification removed, the leader's process used 0.36 cores at full size, and its machine 1.5 with the tunnel.

**A p99 of 62 ms at 1/4 size came from the load machines.** The first guess was the busiest log. But by log, p99 was a
uniform 48 to 75 ms, and by load machine it was 33 to 93 ms. The two worst were those whose host had taken a whole core
from them (steal time). Later runs give each load machine 6,250 appends/s instead of 16,700.

**At full size, one head set the p99.** The second busiest log (19,400 appends/s) had a p50 of 356 ms during the steady
phase, while the busiest (27,400) had 29 ms. That head was the one chosen for destruction, so its CPU record was lost;
under its successor the p50 was 16 ms. A slow machine is therefore the likely cause, but it is not proven. Its appends
already waited 1 s in the second before it was destroyed, which accounts for part of the worst wait of 2.07 s. 74 of the
369 machines lost over a quarter of a core to their hosts, and one lost 2.2 cores.

This shows a limit of the design: **a head that is slow but answers its heartbeats is never replaced.** The queue was in
front of the process, on the client connections, where no member sees it. Nothing was tried against it. The run cost 270
core-hours and was not repeated.

Machines had unequal sizes to save cost. Placement is a function of the node ids, so the ids of the busiest logs' members
were given to the 8-core machines. A production cluster cannot rely on that after its first repair.

With over 256 machines, the tunnel delays the first packet to a peer that has been idle for 30 s. In the full-size run,
each node therefore opened a connection to each controller every 12 to 20 s, and each load machine to the members of
the five busiest logs.

**The full-size repeat on a400327 gave no latency and no checked history.** The machines stood idle for six minutes after their start,
which left compute budget for only 64 s of peak load. I then released them 28 s into the read-back, before any shard had written
its result. What remains is the controllers' log and one status from about 6 s after the load ended. All 64 chains were whole, and 26.24 million
entries were committed of about 26.4 million offered. The difference was the busiest log's: it was 164,000 entries behind. One of its 8-core members had been
replaced for a round trip of 79 ms, by a 4-core spare that then also copied, and another was removed for 0.6 s without a fault.
The destroyed head and the cut tail had replacements 1.8 and 1.7 s after their removal.

**I blamed the smaller spare, and the saved logs contradict that.** 63 of the 64 shards had drained, and they send 79% of that log's
appends, so the chain had no general backlog. The copy had ended, and the members' delays were 4 to 7 ms. The backlog was in shard 0,
whose appends to the other logs had drained too. Its largest client offers 5,233 appends/s with at most 1,024 in flight, so it falls behind
at any latency above 196 ms. Two causes of such a latency were found by reading; the run cannot tell them apart.

- Clients were dealt to shards in turn, so shard 0 offered 11,078 appends/s where the mean was 6,250. It also received 84 MB/s for the
  busiest log's three readers, through a tunnel that carries 120 to 190 MB/s. Shards are now balanced by load.
- A subscription that lost its member moved to the next one and stayed there. Members rejoin as tails, so every fault moved readers
  toward the head, the busiest member. A subscription now goes to the tail first, and later to its member's replacement.

I had started on placement by processor count, and dropped it when this evidence removed its reason.

The full size was not run again, because the allowance of machine time was spent. `busiest-log.json` ran its busiest log alone, once for each
commit on the same machines, the newer first. One run each does not establish a gain, and the steady difference is partly the generator's balance.

| Commit | Steady p50, p99, maximum; ms | Worst wait of a pause | Tail loss and copy: p50, p99, maximum, delivery p99 | The head then sends |
| --- | --- | --- | --- | --- |
| 19c206d | 10.9, 117, 200 | 156 | 12.0, 126, 422, 2,056 | 114 to 118 MB/s |
| 5a7d9d3 | 9.2, 17.4, 30 | 187 | 12.5, 35, 87, 35 | 33 MB/s |

Balancing biased the delivery percentiles of runs with many logs. A shard samples only its own entries, and the busiest log's owner now had the
fewest clients: at full size that log would have had 0.6% of the samples for 6.9% of the traffic, against 27% under round-robin. Samples are now
weighted, and an owner keeps 2% of its log's traffic. The published delivery figures of the three sizes predate both changes.

The smaller sizes were slower on 65fc8c9 than on 98bdb0c and 8d06b06. At 1/16 the floor's p50 had also risen, from 4.4 to 8.0 ms, so
the hosts are the likely cause. The commits were not alternated on the same machines.

## Failover and replacement

On 072d22b the worst of five waits was 237 ms for a stopped head, 102 ms for a crashed middle and 1,065 ms for a crashed head. The worst waits of two rounds on 98bdb0c were 112 ms for a stopped
head, 82 ms for a crashed middle, 334 ms for a crashed head and 1,057 ms with the controller leader. One round on 8d06b06 gave
224, 92, 287 and 578 ms.

Waits just above 1 s suggested an overflow of the new head's accept queue. The nodes' kernels counted none. The load
machine's tunnel interface had dropped 2,863 packets, and its kernel had repeated 3,128 connection requests.

A copy without a limit ran at 260 MB/s for its first 6 GB on 98bdb0c and at about 60 MB/s for the rest; that run's latencies
were not kept. On 2-core nodes (d3a0b2d), the start of a copy stalled the head long enough to get it removed.

## Soak

The workload's description said that it stores 17 GB, which is three copies of the appends. Former replicas and the
snapshots for `rollback` need more, and a 25 GB disk was full after 1,486 s. The product behaved as documented. But `bench`
printed `PASSED` with 1,996,254 appends unacknowledged, because its exit status covers only violations and errors: a test
of availability must also read `unacknowledged` and `warnings`.

## Deployment from the documents

A secured cluster of 3 controllers and 5 nodes was installed from the tarball by `docs/operations.md` alone. The machines
have no systemd, so the unit's command ran as its user, and **the unit itself is untested**. The documents were wrong or
silent in seven places. One broke a step: the certificate's `--hosts` must also name the controllers, or their `/ready`
fails host name verification. The others were file modes, samples and missing examples.

| Commit | Steps under 3,000 appends/s | Lost | Worst wait |
| --- | --- | --- | --- |
| 4664fc3 | Rolling restart of all processes | 0 of 704,467 | 4.1 s |
| 696a0c9 | The same, then a destroyed node and its replacement | 0 of 795,097 | 1.25 s in the restart, 262 ms at the loss |

Both miss the 30 ms of a planned stop by far. These nodes had 2 cores and 43 replicas each, and ran at up to 100% CPU. A
restart took 2 to 4 s, which is over the 1.5 s after which a spare is recruited, so each restart also started copies, and
those led to 35 removals for stalled disks. `cluster rebalance` then moved only empty logs to the new node: it balances
replica counts, not bytes or load.
