# Failover

Figures from commit `657c7d1`, with default settings and every member syncing. All processes, the load generators too, share one 32-core AMD EPYC
virtual machine and one ext4 disk. No run had a violation or an unacknowledged append. Bold figures miss their target.

See also [separate machines](real-machines.md), [the controller's decisions](../../docs/membership.md), [replacement](replacement.md) and
[300 nodes](many-processes.md).

```sh
bin/chainlog bench --workload testing/bench/workloads/failover.json --report report.json
bin/chainlog bench --workload testing/bench/workloads/failover-other.json
bin/chainlog bench --workload testing/bench/workloads/failover-64-logs.json
bin/chainlog bench --workload testing/bench/workloads/by-parcel.json
```

## What a wait consists of

| Fault | What happens |
| --- | --- |
| Planned stop | The node tells its clients to connect to the next heads, hands over, and then closes their connections gradually. The stop takes 1 ms for each connection, at most 6 s. Handovers for balance have no such notice. |
| Crash | Peers see it within 3 ms on Linux 5.9 or later. On older kernels, or in a chain of two, the decision waits 35 to 120 ms for the kernel to close the other sockets. |
| Pause, partition, stalled disk | Peers report it after about 100 ms, or later if round trips or syncs are noisy. |
| Any failure of a head | The next head also waits for the old lease, up to 105 ms on a quiet network, and the clients reconnect. |

## Worst append wait

The log takes 6,000 appends/s from 2,000 clients. Cells are [`affected_append_max_ms`](../../docs/benchmark.md#report), which covers the
time until the next fault, and so also the node's restart and the replacement's copy.

| Fault | Target ms | Three runs, ms | Most resends |
| --- | --- | --- | --- |
| Head stops | 30 | 22, 17, 17 | 20 |
| Middle stops | 30 | 19, 19, 21 | 0 |
| Tail stops | 30 | 20, 23, **63** | 0 |
| Middle crashes | 50 | 26, 20, 19 | 0 |
| Tail crashes | 50 | 23, **60**, 22 | 0 |
| Middle pauses for 200 ms | 150 | 109, 116, 130 | 0 |
| Tail pauses for 200 ms | 150 | 107, 105, 97 | 0 |
| Tail is cut off | 150 | 99, 114, 97 | 0 |
| Middle's disk stalls | 150 | 106, 111, 98 | 0 |
| Head crashes | 200 | 116, 121, 115 | 367 |
| Head pauses | 350 | 122, 139, 126 | 682 |
| Head is cut off | 350 | 139, 127, 131 | 669 |
| Controller leader crashes | no effect | 15, 17, 22 | 0 |
| Head and controller leader crash | 1,500 | 182, 159, 148 | 422 |

Without a fault, p99 was 4 to 12 ms and the maximum 13 to 73 ms. Kafka 4.4 waits 8 to 13 s for a crash by default, and about 1 s with
short timeouts, in separate runs on a 32-core machine.

- Tailing readers got every entry within 50 ms of the worst append wait, and a node that paused for 200 ms was back within 0.32 s.
- No node without a fault was removed in these runs, which also pause all nodes for 1 s, or in the ten minutes of `no-faults.json` on
  8 cores (`cffd397`).

## Among 64 logs

Six nodes take 88,000 appends/s from 20,000 clients, and the busiest log takes 6,000. The failed node is in about 32 chains and heads some of
them, so the worst log has usually lost its head. The steady p99 was 10 to 15 ms. The first run was much slower for its last 30 s, probably
because of its host, which took 3.4% of the machine's time over that run against 0.5% and 1.3% in the others.

| Fault on the busiest log | Target ms | Busiest log in three runs, ms | Worst log, ms |
| --- | --- | --- | --- |
| Head stops | 30 | **3,244; 75; 79** | 3,244; 94; 109 |
| Middle stops | 30 | **96; 58; 111** | 101; 80; 132 |
| Tail crashes | 50 | **81; 92; 68** | 92; 102; 81 |
| Middle pauses for 200 ms | 150 | 116; 119; **167** | 307; 258; 360 |
| Tail is cut off | 150 | **155; 154**; 104 | 169; 158; 128 |
| Middle's disk stalls | 150 | 129; 138; **268** | 154; 164; 281 |
| Head crashes | 200 | **803**; 160; 168 | 881; 160; 168 |
| Head pauses | 350 | **2,769**; 187; 167 | 2,769; 313; 175 |
| Controller leader crashes | no effect | 32; 15; 18 | 32; 20; 22 |
| Head and controller leader crash | 1,500 | 885; 166; 189 | 2,261; 167; 196 |

A chain resumes about 30 ms after a crash. The worst waits of stops and crashes come in the next seconds, when copies of 32 logs and the restarting
node compete for the same cores and disk.

## Storms

`by-parcel.json` has 10,000 clients with 60,000 connections at 150,000 appends/s. This is one run, with a p99 of 21 to 37 ms before
the faults. The target is a normal p99 within 2 s.

| | Worst append | Generator late by | p99 in each following second, ms | Readers behind by |
| --- | --- | --- | --- | --- |
| A head crashes | 1.1 s | 218 ms | 322, 152, **138, 110**, 52, 49, 78 | 0.9 s |
| All clients reconnect | 1.9 s | 1.0 s | 1,532, 983, **150**, 54, 51, 31, 20 | 2.5 s |

The largest node had 2.3 GiB, as it has without faults. Nodes answer route queries, so a reconnection adds no load to the controllers.

## When the machine is short of CPU

On a 32-core machine whose host withheld 6 to 9 cores, the steady p99 was already 24 to 66 ms with one log and 69 to 332 ms with 64.

| Runs | Worst wait of each single fault |
| --- | --- |
| One log, two runs of each workload, `65fc8c9` | 68 to **299 ms** |
| 64 logs, four runs, `a3f4f40` | 93 ms to **3.1 s** on the busiest log, and up to **6.6 s** on the worst |

A returning node gets heads back only 10 s after the last failure, so the other nodes need spare CPU for them. A failed head's successor is
the member with the fewest heads; these two commits lack that rule. [The journal](../failover.md) has the timelines and the attempts.
