# The cost of idle nodes

## Problem and method

An idle cluster of 300 nodes, 5 controllers and 64 logs must use under 2 cores, and used 3 to 4
([many-processes.md](many-processes.md)). Under load its controllers must use under half a core, and used 0.9.

The cluster is started with `chainlog cluster start --nodes 300 --controllers 5 --logs 64`. CPU time and wake-ups come from
`/proc/PID/task/TID/schedstat`, from 38 to 48 s after it is ready, on a 32-vCPU AMD EPYC virtual machine.

**A wake-up costs 200 to 300 µs whatever it does,** probably because 305 processes evict each other from the caches. The guess had
been that polls were the cost. With cheap and rare polls a node's core thread still woke 28 times a second, for ticks,
heartbeats and the store's measurement of free space.

## Steps

One run each, while builds kept the machine at a load average of 57 to 78. That inflates the cores, and not the wake-ups.

| Each row with the changes above it | Commit | Wake-ups a second, all nodes | Cores of nodes | Of controllers |
| --- | --- | --- | --- | --- |
| Binary polls, every 500 ms when idle, answered by a socket thread | `0de7f99` | 12,300 | 2.62 | 0.52 |
| Ticks, heartbeats and polls every 400 ms; free space once a second; C1 for controllers | `aee85ab` | 8,100 | 1.79 | 0.36 |
| The store ticks once a second; the JVM deflates monitors every 10 s | `5606d5e` | 5,750 | 1.67 | 0.37 |

On a quiet machine of the same kind, in alternating runs, the whole cluster used 3.17, 2.91 and 3.40 cores at `b736bed`, and
**1.21, 1.35 and 1.29** at `89550a5`, which also has other changes to small nodes.

## Design

**The poll announces its interval,** and the leader subtracts the extra 300 ms from that node's silence. Rules that ask how
fresh a report is use the true age. Otherwise a paused idle head would look alive, and the rule for a broken link would
remove its reporter. A node waits the long interval only after an answer with a new confirmation.

**Why 400 ms.** The newest confirmed poll is up to two intervals old, and an election must fit in the rest of the 3 s after
which a head admits nothing. At 500 ms, a paused member of an idle chain was no longer removed within the 600 ms that a
scenario test requires.

**An idle head holds no lease.** A lease across 400 ms would make the successor of a crashed head wait up to 525 ms. Now it
waits for none, and the first append after 2 s of idleness waits for one heartbeat round trip. That request for a lease
restores the full rate on the other members, and so does a client that asks them for the route.

**The cost elsewhere.** A node without replicas is always idle, so the routes that it gives to clients are up to 400 ms old
instead of 100, and a silent spare looks alive for 300 ms longer. The followers of a log whose head has subscribers no longer
become idle.

## Controllers under load

The cluster of `300-processes.json` at 20,000 appends/s without faults, about 2,200 polls a second, one run each at a load
average above 100:

| Cores | In total | Socket threads | Core thread |
| --- | --- | --- | --- |
| Two socket threads | 0.59 | 0.33 | 0.08 |
| A read at most every 2 ms, and groups for the core every 10 ms (`8e16941`) | 0.48 | 0.24 | 0.06 |

Raft takes about 0.15. Fewer no-ops were not tried: a follower suspects its leader after 250 ms, and a node after 450 ms
without a confirmation, so both failovers would become slower.
