# Many nodes on one machine

A local cluster can have hundreds of node processes, for tests of placement and failover at full size.

```sh
bin/chainlog cluster start --dir /tmp/chainlog-300 --nodes 300 --controllers 5 --logs 64
bin/chainlog cluster stop --dir /tmp/chainlog-300
bin/chainlog bench --workload testing/bench/workloads/300-processes.json --report report.json
```

## Small nodes

With more than 8 nodes and more nodes than processors, the launcher trades latency for CPU and memory. `node run` never does.

| Setting | Effect |
| --- | --- |
| Pacing | While a loop waits for a processor longer than it runs, it iterates less often: the core down to every 12.5 ms, a client loop to every 25 ms. |
| Failure timeouts | They grow with the same wait, up to 1 s. A crash is still seen at once. |
| Scheduling | `SCHED_BATCH`, so a node that wakes preempts nobody. |
| Heap | At most 96 MiB, or 256 MiB with up to 64 nodes. The append queues and the batch cache shrink with it. |
| Compiler | No optimizing compiler and no warm-up, so appends take seconds when the first load arrives. |
| Disk | No zero-fill ahead of writes. |

## 300 nodes

[`300-processes.json`](../../testing/bench/workloads/300-processes.json) offers 150,000 appends/s of 1 KB from 20,000 clients to 64 logs. Its last phase
pauses a middle, kills a head and the controller leader, and reconnects every client. This is one run of commit `657c7d1` on an otherwise idle
32-core AMD EPYC VM with one ext4 disk, which also runs the generators. Every member syncs. Bold figures miss their target.

| | Target | Steady phase | Phase with faults |
| --- | --- | --- | --- |
| Acknowledged appends/s | 150,000 | **143,300** | 153,600 |
| Violations, unacknowledged appends, unnecessary removals | 0 | 0 | 0 |
| Largest node, resident | 250 MiB | 172 MiB | 234 MiB |
| Cores of all controllers | 0.5 | 0.42 | **0.51** |
| Append p50 | | 89 ms | 184 ms |
| Append p99 | | 2.8 s | 3.2 s |
| Server CPU per append | | 126 µs | 126 µs |

The rate held for 12 s of the 15 s steady phase. The generator then fell 3 s behind, and readers 11 s. Three runs of `a3f4f40` held
149,500/s, and their cluster was ready after 14 to 26 s, against a target of 60. When idle it uses 1.2 to 1.4 cores, against a target of 2
(three runs of `89550a5`, 40 s after it was ready).

**The workload needs nearly the whole machine.** In a run on a VM that lost about 3 cores to its host, the two phases held
**139,000 and 97,000** appends/s. Appends waited up to 20 s, and all were acknowledged. [The journal](../many-processes.md) has
the profile, the attempts, and worse runs beside other work.
