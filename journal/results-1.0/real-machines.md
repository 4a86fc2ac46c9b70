# Real machines

How to test a cluster whose processes run on separate machines, and the results. Figures from one machine are in
[performance.md](performance.md) and [failover.md](failover.md).

## Run a test

Unpack the tarball on every machine. On a private test network, start the servers without security; otherwise follow
[operations.md](../../docs/operations.md#deploy).

```sh
bin/chainlog controller run --id c0 --data-dir /data/chainlog --insecure --bind-host 0.0.0.0 \
  --peers c0=ctl-0:7410:7411,c1=ctl-1:7410:7411,c2=ctl-2:7410:7411 --http-address 0.0.0.0:7412

bin/chainlog node run --id "$HOSTNAME" --data-dir /data/chainlog --insecure \
  --controllers ctl-0:7410,ctl-1:7410,ctl-2:7410 \
  --client-address 0.0.0.0:7400 --advertised-client-address "$HOSTNAME:7400" \
  --peer-address 0.0.0.0:7401 --advertised-peer-address "$HOSTNAME:7401" \
  --http-address 0.0.0.0:7402 --advertised-http-address "$HOSTNAME:7402"
```

Run the load from other machines. The faults come from outside: signals, `fsfreeze`, and the hypervisor's controls for
power, network and disk. Start them once the load prints its first phase.

| Purpose | Command |
| --- | --- |
| Checked load | `bin/chainlog bench --workload W --bootstrap HOST:7400 --report report.json` |
| The same from [several machines](../../docs/benchmark.md#several-load-machines) | Add `--shard-index`, `--shard-count`, `--start-time` and `--result`, then run `bench merge` |
| The [independent audit](../../testing/audit/README.md) | `testing/audit/run record --bootstrap HOST:7400 --duration 600` |
| Which node has which role | `bin/chainlog cluster status --bootstrap HOST:7400` |

The floor of an append's latency is five hops and one sync. Measure it on a chain's machines, without chainlog:

```sh
testing/bench/measure_floor.py head --listen 0.0.0.0:7500 --next middle:7500 --client-listen 0.0.0.0:7501
testing/bench/measure_floor.py middle --listen 0.0.0.0:7500 --next tail:7500
testing/bench/measure_floor.py tail --listen 0.0.0.0:7500 --next head:7500 --directory /data
testing/bench/measure_floor.py client --head head:7501
```

## Hardware

All figures are from AMD EPYC virtual machines with 4 GiB a core, one virtual disk with ext4, and one process each. Every
member syncs. Traffic passes through a user-space tunnel, which takes over half of a busy node's CPU time. A round trip
takes 1.2 to 1.6 ms at p50, and a write with its sync 1.0 to 1.4 ms. Processor speed differs by up to a factor of two
between machines, and the hosts are shared, so figures vary between runs. The benchmarks use no TLS unless stated.

## Scale

[`full-size.json`](../../testing/bench/workloads/full-size.json) is 20,000 clients, 64 uneven logs, 1 KB payloads and three readers a log. The
smaller sizes divide nodes, logs, clients and rate. After 30 s of warm-up, the peak lasts 120 s: 40 s without a fault, then
one fault every 20 s, each measured as its own phase. There are 5 controllers and one load machine for each log. Members of logs above about 7,500
appends/s have 8 cores, other members 4, and spares 2 or more. Each column is one run.

| | 1/16 | 1/4 | Full size | Target |
| --- | --- | --- | --- | --- |
| Commit | 65fc8c9 | 65fc8c9 | 98bdb0c | |
| Nodes | 19 | 75 | 300 | |
| Acknowledged appends/s | 24,973 | 99,856 | 399,862 | the offered rate |
| On the busiest log, offered | 9,000 | 15,000 | 27,400 | |
| Appends checked | 3.2 million | 12.7 million | 54.0 million | |
| Violations, unacknowledged | 0, 0 | 0, 0 | 0, 0 | 0, 0 |
| Append p50 | 9.5 ms | 13.2 ms | 10.9 ms | |
| Append p99 | **26.5 ms** | **1,360 ms** | **473 ms** | 20 ms, and twice the floor |
| Append p99 of the median log | 21.9 ms | 33.3 ms | 28.8 ms | |
| Floor of one chain during the load, p50 and p99 | 8.0, 14.6 ms | 7.5, 16.2 ms | 8.1, 16.3 ms | |
| Delivery p99 | 27.9 ms | 2,359 ms | 1,663 ms | |
| Worst wait: a middle pauses for 200 ms | 162 ms | 231 ms | 205 ms | 500 ms |
| Worst wait: a head is destroyed | 223 ms | 410 ms | **2,073 ms** | 500 ms |
| Worst wait: a tail is cut off | 139 ms | 256 ms | 186 ms | 500 ms |
| Reconfigurations when the controller leader is killed | 0 | 0 | 0 | 0 |
| Cores of the controller leader's process | 0.14 | 0.22 | 0.36 | |

Bold figures miss their target. Throughput grows with the nodes, each failed member was replaced within 2.5 s, and every chain was
whole at the end.

- At 1/4 size the busiest log's head fell behind as the peak began, went silent and was removed after 4 s. Appends waited up to
  4.2 s. The cause is unknown; that machine was losing CPU time to its host. In the later phases p99 was 48 to 58 ms.
- At full size the head of one log, at 19,400 appends/s, was overloaded for the whole steady phase, with a p99 of 1,450 ms.
  The next worst log had 159 ms. The same head was then destroyed, with appends already waiting 1 s.
  That commit did not [replace slow members](../../docs/failure-detection.md#slow-members-and-overloaded-heads); **full-size latency with that rule is not measured**.
  In an incomplete run with it, the busiest log ended about 6 s behind. [That log alone](#the-busiest-log) holds its rate.
- The full-size waits for the pause and the cut are those of the affected log. Over all logs they were 414 ms and 840 ms.
  Two nodes that stalled by themselves were removed eight times.
- The floor alone is near 20 ms on these machines. A fifth to a quarter of them lost over a quarter of a core to their hosts.

[The journal](../real-machines.md) has the other runs, among them p99s of 16 and 30 ms at the two smaller sizes.

### The busiest log

[`busiest-log.json`](../../testing/bench/workloads/busiest-log.json) offers 27,400 appends/s from three 4-core load machines to three 8-core members
with a 4-core spare. One run of 5a7d9d3 checked 1.6 million appends, with no violation and none unacknowledged.

| Phase | Append p50, ms | p99 | Worst wait | Delivery p99 |
| --- | --- | --- | --- | --- |
| Steady | 9.2 | 17.4 | 30 | 16 |
| The tail is killed, and the spare copies the log | 12.5 | 35 | 87 | 35 |

When the middle paused, the worst wait was 187 ms.

## Failover

One log at 6,000 appends/s from 2,000 clients, on five 4-core nodes and three controllers, with default settings, on commit
65fc8c9. Without a fault, p50 was 13.5 ms, p99 32 ms and the maximum 76 ms. Each fault ran five times, 9 s apart; the cuts ran
separately, with three nodes. No run had a violation. Clients resent appends only after a fault of the head.

| Fault | Worst append wait in each run, ms | Target, ms |
| --- | --- | --- |
| Planned stop of the head | 23, **48, 53, 77, 98** | 30 |
| Planned stop of the middle | **36, 47, 47, 48, 72** | 30 |
| Planned stop of the tail | 23, **34, 35, 37, 41** | 30 |
| The middle crashes | 31, 32, 44, 45, **76** | 50 |
| The tail crashes | 29, **54, 64, 76, 145** | 50 |
| The middle pauses for 200 ms | 122, 131, 131, 134, 135 | 150 |
| The tail pauses for 3 s | 104, 116, 123, 125, 138 | 150 |
| The tail is cut off | 106, 115, 119, 120, 124 | 150 |
| The middle's disk stalls | 105, 116, 118, 122, 131 | 150 |
| The head crashes | 120, 121, 126, 138, 155 | 200 |
| The head pauses for 3 s | 156, 178, 213, 219, 289 | 350 |
| The head is cut off | 143, 144, 185, 212, 221 | 350 |
| The controller leader crashes | 26, 33, 34, 35, 35 | no effect |
| The head and the controller leader crash | 228, 259, 305, 313, 393 | 1,500 |

The worst delivery to a tailing reader came at most 73 ms later. The missed targets of 30 and 50 ms are below the maximum without
a fault: a round trip takes 2 to 6 ms under this load, and a new epoch needs several. In the run with the cuts, one node
fell silent by itself, was removed and rejoined. [replacement.md](replacement.md) has the copies on these machines.

## Random faults

On commit 657c7d1, five 1-core controllers and four 2-core nodes took 25 random faults under the independent audit.

| Fault | Target |
| --- | --- |
| Power loss, which drops unsynced writes | One node 5 times, all nodes 4 times, all controllers twice |
| A disk limited to 20 operations a second | One node, 6 times |
| One-way partition for 4 s | One node from all controllers, 8 times |

The audit found no violation in 341,755 acknowledgements and 1,980,921 entries read.
[Its journal](../audit.md) has the counts of all other runs.

## Soak

[`soak.json`](../../testing/bench/workloads/soak.json) on 8 cores of a machine that ran other tests, commit 4dede27: 30 minutes, 248 faults and 10.9 million
appends, with no violation and nothing unacknowledged. The longest wait was 8.5 s, and 19 members were removed without a fault of their own.
The run needs 12 GiB of disk. One node and one controller are never restarted, so that a leak would show. Cells are maxima:

| | Minutes 1 to 5 | Minutes 13 to 17 | Minutes 26 to 30 |
| --- | --- | --- | --- |
| Node: resident MiB, threads, descriptors | 2,273, 42, 2,138 | 2,278, 47, 2,142 | 2,283, 47, 2,174 |
| Controller: the same | 228, 53, 112 | 249, 50, 112 | 272, 50, 110 |

The controller's memory is not flat over 30 minutes, because it [caches its open Raft segment](../controller-raft.md#memory),
which takes about an hour to fill. In an idle group, the live heap then returned to 19 MB.

## Secured deployment

A cluster with TLS, installed from the tarball by [operations.md](../../docs/operations.md), took appends from `curl` and the Java
client. Under 3,000 appends/s it then had its certificates renewed, every process restarted in turn, and a node destroyed and
replaced. None of 795,097 appends was lost (commit 696a0c9). The worst wait was 1.25 s, on saturated 2-core nodes with 43
replicas each. The machines have no systemd, so the units are untested.
