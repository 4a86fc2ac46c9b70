# Whose queue makes a client late

The rules are in [docs/failure-detection.md](../docs/failure-detection.md#slow-members-and-overloaded-heads).

## Problem

A head behind a narrow link stayed too long, and one client's own backlog moved healthy heads. A simulated FIFO bottleneck in front of the head showed more than the benchmark had:
with 30 devices the head never moved, and with pauses of up to 60 ms on all nodes it moved after seconds or never.

| Cause | Change |
| --- | --- |
| A client reported a known queue once in 4 s, so few clients were never "many" | It samples the queue at acknowledgements: at each growth by half, and for every fourth late append while its window is not full |
| One slow sample protected the head for 1 s, and one chain delay restarted the followers' 500 ms | `TimeBalance` counts the time with a condition less the time without. The followers need 300 ms. |
| A wait behind the client's own appends looked like an unreachable head | The report has a flag while any node answers that client after half as long. It then counts only with those of many clients. Old nodes ignore the flag. |
| A gateway reported from 1 s, and only a majority counted | It reports from 100 ms, if its probes to a follower take under a third as long. One gateway suffices from 1 s. |

Rejected by reasoning: suppressing a client's reports while its other connections are late, which hides two narrow heads; and the head's residence time in each acknowledgement, a new field on the append path.

## Measurements

The simulator's worst wait in ms, at 1,000 or 1,500 appends/s and 6 to 12 seeds. "Stays" means no handover within 8 s. The first three changes were not measured apart.

| Link's share of the load | Before | All changes, with 500 ms of evidence | With 300 ms | As landed |
| --- | --- | --- | --- | --- |
| 75%, 500 devices, pauses | 260 to 2,859; stays in 1 of 8 | 240 to 386 | 201 to 259 | Below the test's 500 |
| 75%, 30 devices | Stays | 205 to 321 | | 215 to 301 |
| 90%, 30 devices | Stays | 576 to 716 | 863 to 1,022 | 431 to 607 |
| 75%, three gateways | 1,611 to 2,307 | 267 to 325 | 223 to 297 | Below the test's 500 |
| 60% of one gateway's load | Stays | 2,068 to 2,577 | | Below the test's 3,000 |

The p99 of `slow_head` in `gray-failures-short`, in ms, with TLS and every member syncing to one disk:

| Machine | Before | Now | 1.1.0 |
| --- | --- | --- | --- |
| 6 cores of a virtual machine whose host took about 30% of its time; before is 1.2.0 | 1,892; 1,925; 602; 979 | 186; 285; 276; **2,212** | |
| 4 shared cores, only the last fault; before is 7892a5a0 | 210; 175; 352 | 289; 553; 220 | 438; 25; 130 |

Two more runs of each version on the first machine exceeded their time limit. The run with 276 listed no handover during the fault, and the one with 2,212 had it after 4.4 s. Neither was traced.
On the second machine nothing was gained: the head moves 0.9 to 1.1 s after the fault, against 0.7 in 1.1.0, which also moved a healthy head and removed two members in those runs.

## What went wrong

- **The balance was fed a sawtooth.** The age of the timed commit returns to 0 at each commit, so a head with commits of 150 ms was busy for a third of the time. It now also counts the previous commit.
- **Waits of 50 to 90 ms moved saturated heads** in every run of `measure-overload`, because a Poisson rate often "falls" by a tenth. A report now counts from 100 ms while the rate falls, and otherwise from 200. That delays a true handover by about 0.15 s.
- Counting from 50 ms, and requiring a mean of 100 ms, moved the head after 0.82 and 0.85 s against 0.87 and 0.85. It was not kept.

## Open

With 12 devices and a link that is a tenth too narrow, the head stayed in 8 of 12 seeds, with waits of up to 2.1 s. The burst on 2,048 logs was not run again.
