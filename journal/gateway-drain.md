# The backlog at a new head

**Problem.** At 21,000 appends/s through gateways, the backlog after a frozen head's removal took 250 ms or more. Nothing showed where.

## Trace

Each gateway now logs a line for each head change (`DrainTimer`). For the head I added timestamps and a thread that sampled the core thread's stack every 2 ms, neither of which is in the project.
Five nodes, two gateways and the generator shared four cores of a loaded machine, at 6,000 appends/s without TLS, with synced disks. The backlog was about 500 appends.

| Suspect | Finding |
| --- | --- |
| The route reaches the gateway late, or before the head, which then refuses | Within 5 ms of the head's table. No refusal in any local run, nor in the lines that I read from separate machines. |
| The lease | It had ended during the detection. |
| Credit | A link's share is at least 128 KiB, and all shares together 8 MiB, which is 240 ms at 27,000/s. This is arithmetic. |
| The marker | 29 to 57 ms from the head's table to its commit |
| **Admission** | 30 to 93 ms from there to the first commit of appends. The core thread admitted the whole queue before it sent a batch, and started 16 lookup threads on the way. |

Most of that admission was my own error: a local cluster with more nodes than processors skips the warm-up, so the code was interpreted. With the warm-up, the last answer came 85 to 116 ms after the route instead of
157 to 204, in two failovers each. Admission then took roughly 10 to 20 µs for each held append, which is 50 to 100 ms for the 5,000 of a failover at peak, with the chain idle.

## Options

| Option | Verdict |
| --- | --- |
| **Admit 256 appends beyond the new arrivals in each flush** | Transfers and syncs overlap the admission. A fixed count would cap the throughput. `BacklogScenarioTest` had a first batch of 1,000 before. |
| **The pool's first thread starts the others** | Thread starts were about a fifth of the samples. |
| **A device holds no append behind a late one for 250 ms more, behind a gateway** | The held ones needed a second round trip, in the backlog. |
| Gateways pace the backlog, oldest first | The head serves its flows in turn, so a busy device's old appends would still come last. Not built. |
| A larger backlog in the warm-up | It lengthens every start, and optimized code may fall back to the interpreter at its first real branch. Not tried. |

I measured none of the three by itself. With only the third, on separate machines with 100,000 appends/s on 8 logs, the sampled gateways had the busiest log's last answer 39 to 49 ms after the route, and the other
single failures 55 to 95. With the controller leader lost too it was 123 to 141, and beside a starved machine up to 560. With 12,000 devices on one log at 21,000/s, no fault of a member cost more than 193 ms in three runs.
So the earlier 250 ms came mostly from noisy machines, or from something that other changes of this release removed.
