# 300 nodes on one machine

`300-processes.json` asks 32 cores for 150,000 appends/s through 192 busy nodes. The first round missed that and the
second reached it; [the manual](results-1.0/many-processes.md) has the present figures.

## First round

Each row is one run on a 32-vCPU AMD EPYC VM with one disk, shared with builds. No run had a violation.

| Nodes run with | Acknowledged/s of 150,000 | CPU µs per append | Unnecessary removals | Largest RSS MiB | Nodes out of memory |
| --- | --- | --- | --- | --- | --- |
| The quick compiler alone, 128 MiB heap | 67,000 | 347 | 12 | 252 | 0 |
| Plus 9 ms between loop iterations and `nice 10` (a run of 27 s) | 78,000 | 248 | 7 | 232 | 0 |
| The same with `nice 19` | 42,000 | 398 | 210 | 273 | 49 |
| 9 ms between iterations, no `nice`, 256 MiB heap | 71,000 | 316 | 9 | 388 | 3 |
| The quick compiler alone, 256 MiB heap (chosen) | 72,000 | 364 | 7 | 369 | 0 |

The pacing and the priority are in commit `6d7e33b`.

**Why.** A node with one replica shares no wake-up, sync or send between logs. At 20,000 appends/s nearly every append is its own
batch and costs 1 ms of CPU over its three members, which is 20 cores. At 150,000/s the budget is about 130 µs. The generator's dozen
threads then compete with hundreds of node threads, and fall up to a minute behind.

**Wrong guesses.** I expected a long pause between iterations to form large batches, and a low priority to move the backlog from the
generator to the nodes. The backlog did move, and starved nodes were removed or ran out of memory. The nodes that died with the larger heap
were heads of the busiest logs. Reading the code showed one queue without a bound: a client loop read all ready sockets but
encoded responses for only 1 ms an iteration. It now encodes all of them. No heap dump confirmed that this was the cause.

### Idle

| 305 processes | Cores |
| --- | --- |
| Heartbeats every 25 ms, 5 s after the start, on an overloaded machine | 16 |
| Every 200 ms when idle; 15 and 48 s after the start | 9.3, 8.1 |
| Plus the quick compiler alone, and the controllers' own changes | 6.2, 4.0 |

The first row is not comparable with the others. Of the last 4.0 cores, 3.2 are the nodes' core threads: about 1 ms for each poll
and tick, in code that runs ten times a second and so stays out of the processor's caches. A longer poll interval for idle nodes
came later, with [the controllers' changes](controller-idle-nodes.md).

## Second round

All machines are AMD EPYC VMs with one ext4 disk, and every member syncs. The *short* workload has 15 s of warm-up, 15 s at the full
rate and no faults. The *quarter* workload is that with 75 nodes, 16 logs and 37,500 appends/s, on 8 cores. No run had a violation.

### Where the CPU went

`b736bed` with the short workload, at 64,000 appends/s, while builds took 4 cores:

| Threads | User cores | Kernel cores | Threads waiting for a processor | Time slices/s |
| --- | --- | --- | --- | --- |
| Nodes: core | 8.9 | 2.0 | 155 | 56,000 |
| Nodes: client loop | 3.1 | 1.6 | 63 | 32,000 |
| Nodes: writer | 1.7 | 1.6 | 36 | 55,000 |
| Nodes: collector, mostly faults on new pages | 0.1 | 0.9 | 5 | 1,300 |
| Nodes: compiler | 0.6 | 0.1 | 10 | 1,700 |
| Generators, 15 threads | 1.1 | 1.2 | 12.5 | 10,000 |

I expected the kernel to dominate. It is Java code, at about 200 µs for each time slice of a core thread. The profile is flat, and its largest entry is
the stubs of virtual calls. That points to cold caches and branch predictors, since each process has its own copy of the compiled code; I did not
confirm it with hardware counters. So the number of iterations matters more than their content. Heartbeats alone wake a member 200 times a second.

Batches already grow when syncs are late, but only once the run queues are long, and then the generators get too small a share.

### Attempts

One run each, with the quarter workload. Compare rows only within a machine.

| Machine | Change | Acknowledged/s | p50 ms | CPU µs per append | RSS MiB |
| --- | --- | --- | --- | --- | --- |
| A | None | 36,000 | 659 | 160 | 254 |
| A | Client loops paced by their run-queue delay | 33,000 | 1,253 | 178 | 233 |
| B | The same | 37,300 | 89 | 158 | 226 |
| B | Plus huge pages | 37,400 | 45 | 151 | 228 |
| B | Plus no zero-fill | 37,300 | 72 | 152 | 233 |
| B | Plus a pretouched heap whose survivor space holds the batch cache | 37,500 | 43 | 150 | 173 |
| B | Plus fewer route queries | 37,400 | 66 | 155 | 173 |
| B | That, with 8 generator threads in place of 3 | 37,300 | 55 | 147 | 173 |
| B | That, with `SCHED_BATCH` in place of more threads | 37,400 | 43 | 144 | 172 |
| A | All up to fewer route queries | 37,400 | 39 | 153 | 173 |
| A | Plus the core loop paced, and longer client pauses (chosen) | 37,400 | 98 | 131 | 172 |
| A | One paced thread for clients and core (`003fdee`) | 37,300 | 247 | 143 | 171 |
| C | Client loops paced | 32,700 | 2,130 | 169 | 225 |
| C | Plus the optimizing compiler, which took 2.4 of 8 cores | 8,400 | 11,862 | 771 | 208 |

Compile thresholds of 1 and 0.05 times the default were no better than 0.2. The optimizing compiler for single methods was not tried, because no method is hot.

One run each of the short workload on an otherwise idle 32-core machine, with the new heap and no zero-fill:

| Pacing | Appending generator threads | Acknowledged/s | p99 ms | CPU µs | Removals at the full rate |
| --- | --- | --- | --- | --- | --- |
| None | 32 | 135,300 | 9,503 | 164 | 2 |
| Client loops | 32 | 136,300 | 7,668 | 169 | 5 |
| Client loops, and `SCHED_BATCH` for all processes | 32 | 149,600 | 287 | 147 | 0 |
| One thread | 32 | 149,300 | 1,679 | 129 | 3 |
| Both loops, while the host took a core | 32 | 141,700 | 4,653 | 143 | 3 |
| Both loops | 12 | 149,400 | 565 | 134 | 0 |

**Wrong guesses.** Pacing only the head's client loop should have been enough, because it sets the number of batches. It leaves the heartbeats' wake-ups.
More generator threads were not needed, so the benchmark is unchanged.

### Changes

| Change | Reason | Evidence for it alone |
| --- | --- | --- |
| Pacing by the run-queue delay, with `SCHED_BATCH` | Above | Three alternating quarter runs: 37,100 to 37,400/s with them; 26,000, 27,500 and 36,100 without |
| A 96 MiB heap with large survivor spaces | Every cached batch was promoted into new pages | 233 to 173 MiB, above, measured with 112 MiB |
| No zero-fill | It doubles 450 MB/s, on a disk that has been seen to sustain 440 | None in speed. Three alternating quarter runs: p50 57 to 64 ms without, 59 to 66 with |
| Failure timeouts of at least 2,000 run-queue delays, up to 1 s | Members stalled for 160 to 600 ms when the load rose, before the adaptive timeouts had seen it twice | Beside builds: 8 removals in a short run before, and none in two full runs after |
| No route query while the head acknowledges other clients | After 50 ms of latency, each client process polled every log every 4 ms | None measured, above |

Together, in three alternating quarter runs on one machine:

| | Acknowledged/s | p99 s | CPU µs | RSS MiB | Removals, with the warm-up |
| --- | --- | --- | --- | --- | --- |
| `b736bed` | 26,000, 31,200, 26,600 | 7.9, 5.9, 8.8 | 220, 183, 223 | 228, 237, 220 | 6, 4, 6 |
| `490be25` without zero-fill, which has other changes too | 37,200, 37,200, 37,300 | 0.9, 1.2, 0.9 | 129, 131, 132 | 171, 171, 170 | 0, 0, 0 |

The pacing adds tens of milliseconds, so only the launcher turns it on, when nodes outnumber processors. Other nodes do not read the delay.

The margin is a few cores. While builds took 8 cores, a full run held 98,000/s, fell to 56,000 and left 647,000 appends unacknowledged.
Another beside more builds did not finish in 175 s.

### Memory under overload

A run with a 112 MiB heap beside builds lost six heads to `OutOfMemoryError`. To provoke that, one log with 2,000 clients was offered several
times what it could store, after a pause of all nodes that filled the sockets.

| Finding | Fix |
| --- | --- |
| The append queues could take 32 MiB of any heap for one log | Their limits follow a heap below 256 MiB |
| One iteration of a client loop read all sockets while the core's answers waited: a heap histogram had 170,824 refusals | The loop sends responses after every 16 chunks |
| The start of a frame kept a read buffer of up to 128 KiB on each connection | The buffer shrinks: 410 to 231 MiB resident, one run each |

With 16-byte and 1 KB payloads, at most 60 MiB then survived a full collection. With 1 MiB payloads and 100 point reads a second, a 96 MiB heap still ran out.
Without the point reads, or with 256 MiB, it did not, but nodes reached 290 to 430 MiB and stored under a quarter of the 400 appends/s offered. [memory-limits.md](memory-limits.md) has the causes and the fix.

## Details behind docs/cli.md (1.2.0)

### Local cluster

The default directory is `$XDG_STATE_HOME/chainlog/cluster`, or `~/.local/state/chainlog/cluster`.
Each process has a subdirectory with `chainlog.properties`, `output.log` and `data/`, and three
consecutive ports, the controllers first. One [Kafka](../docs/kafka.md) port for each node follows them. Without `--base-port` a free range below the kernel's
ephemeral ports is chosen and kept.

On an existing directory, `cluster start` resumes the data and starts only the processes that do not
run. `--nodes` may grow, and a cluster without gateways may gain them; the other counts and the ports are fixed. A node that was removed with
`node remove` rejoins as a new one once its `data/` is deleted, and exits until then. With `--secure`,
commands that find the cluster by its directory use TLS and issue their own credential from `DIR/authority`.

#### Many nodes on one machine

A local cluster can have hundreds of nodes, for tests of placement and failover at full size:

```sh
bin/chainlog cluster start --dir /tmp/chainlog-300 --nodes 300 --controllers 5 --logs 64
```

With more than 8 nodes and more nodes than processors, the launcher trades latency for CPU and memory.

| Setting | Effect |
| --- | --- |
| `oversubscribed=true` | An event loop that waits for a processor iterates less often. Threads use `SCHED_BATCH`, and files are not zero-filled ahead of writes. |
| `failure-timeout=200ms` | A crash is still detected at once. |
| Heap | At most 96 MiB, or 256 MiB with up to 64 nodes. The append queues and the batch cache shrink with it. |
| Compiler | No optimizing compiler and no warm-up, so appends take seconds when the first load arrives. |
