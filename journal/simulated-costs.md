# A cost model in the simulator

**Problem.** The random seeds averaged 11 commits a simulated second, and work took no time, so no seed could reach a rate threshold or show
a feedback loop. K22 was known only from real processes on a crowded machine, where two runs of one build differed by a factor of five in backlog.

| Option | Result |
| --- | --- |
| One fixed time for each input (`setInputCostNanos`) | Existed. Probes queue behind all client requests, which they do not on a real node, and a backlog never gets cheaper. It stays as the fault `SLOW_PROCESSOR`. |
| Threads on shared cores, with costs for socket calls | Built. A read takes all that has arrived on its socket, and a write all waiting responses. |
| The real node driver on a simulated Netty | Not tried: it would need simulated channels, TLS and blocking hand-offs. |

The costs come from [the profile](cpu-per-append.md) of 1 KB appends: 37 µs in the client loops, split into a read and a write of 20 µs, and
about 8 µs for each entry on each of three members. A TLS handshake took 360 µs. They are a fit by eye, not a calibration: the model is for
loops, not for rates.

## What it shows on 1.1.0

Four nodes with one core each and costs times four, one seed, a 3 s outage and a reconnect:

| Devices; logs; appends/s | Epochs while the devices first connect | Epochs after the outage | Backlog drained after |
| --- | --- | --- | --- |
| 1,000; 1; 3,000 | 2 | 3 | 4 s |
| 1,500; 3; 5,000 | 0 | 5 | 4 s |

No node had a fault. With costs times eight and 500 devices, a rising load caused three epochs, and the second's goodput fell from 4,053 to 3,012
at the last two. So the model reproduces the handovers of K22. It has not reproduced a backlog that never drains. In the real runs that showed
one, four nodes shared one core, so a handover's work also slowed the other members.

## A wrong guess

The first version seemed to find a new collapse: 1,500 devices opened 44,218 connections in 12 s, and the backlog grew for ever. The simulated
connection never reported the TCP handshake, so the client raced a second socket against each queued TLS handshake, and the node paid for all.
With a SYN that the kernel answers, the same run opened 9,915 connections and drained.
