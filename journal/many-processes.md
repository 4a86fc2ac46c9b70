# 300 nodes on one machine

`300-processes.json` asks 32 cores for 150,000 appends/s through 192 busy nodes. It is **not reached**. Each row is one run on a
32-vCPU AMD EPYC VM with one disk, shared with builds. No run had a violation.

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

## Idle

| 305 processes | Cores |
| --- | --- |
| Heartbeats every 25 ms, 5 s after the start, on an overloaded machine | 16 |
| Every 200 ms when idle; 15 and 48 s after the start | 9.3, 8.1 |
| Plus the quick compiler alone, and the controllers' own changes | 6.2, 4.0 |

The first row is not comparable with the others. Of the last 4.0 cores, 3.2 are the nodes' core threads: about 1 ms for each poll
and tick, in code that runs ten times a second and so stays out of the processor's caches. A longer poll interval for idle nodes
would be the next step. It was not tried, because the controller's timeouts assume 100 ms.
