# The loss of a node with hundreds of logs

**Problem.** With hundreds of logs on few nodes, TLS and request ids in any order, a head's crash made appends wait 0.6 to 3.7 s. The target is 300 ms, and **it is missed**.

`many-logs-failover.json` has 600 logs on 6 nodes, 3,000 direct clients with 16 logs each, and 20,000 appends/s. The crashed node is in 300 chains. Figures are from 24 cores of an AMD EPYC virtual machine with one ext4 disk,
which ran all processes; every member synced. The two versions alternated three times.

| ms | 1.2.0 | Now |
| --- | --- | --- |
| From the first failover's commit to the last | 406; 297; 267 | 82; 26; under 25 |
| Worst append of the first second | 970; 716; 663 | 606; 700; 696 |
| The generator's own delay in that second | 565; 403; 317 | 206; 284; 337 |
| Median of the worst second of the repair | 872; 745; 536 | 477; 364; 313 |
| p99 of the affected logs | 1,622; 1,384; 1,171 | 1,253; 831; 745 |
| **Worst append** | 2,293; 1,974; 1,785 | 2,097; 1,482; 1,417 |
| Until all chains have their full length | 4,175; 4,533; 4,305 | 6,535; 6,407; 6,245 |

## Where the time goes

My guess was the failover. But **the worst wait belongs to the repair**: 1.5 s later all 300 chains recruit a spare, and each new replica costs a checkpoint, two imports of request ids and a copy.

Profiles of a smaller copy (240 to 500 logs, 5 nodes, 5 cores for everything) show no single cause. During the repair the compilers take 30 to 40% of all processor time,
the nodes' core threads 20%, and the storage threads 15 to 20%. Syncs, lookups and the hand-off of requests then all wait alike, 15 to 65 ms on average instead of 1,
and an append with an unordered id passes through several of each. A second wrong guess was that the imports multiply the client index's runs: there were at most 9.

## Changes

The small copy saturates its cores, and equal runs of it differ by a factor of two. Only the first row's gain stands out from that.

| Change | Cause | By itself |
| --- | --- | --- |
| A node takes 4 spares' replicas at once and then 20 a second (`RecruitmentPacer`) | All at once | Worst append of the repair, small copy: 856 and 1,343 ms without; 305 and 487 with. Later runs with it had up to 1,023. It costs the last row above. |
| A due catalog write precedes the reconciler's next decision | Paced recruitment kept the leader busy, and learners wait for that write. | Most joined together after 3.9 to 4.7 s; now they join in steps from 1.9 s. |
| Logs with a suspected member are planned first, in pipelined groups of 96 | Above 256 changed logs nothing was pipelined, and failovers waited for other logs' plans. | The first row above, together with the next two |
| Large commands are compressed | The JDK's AES-GCM has no intrinsics under the quick compiler: 56 ms of processor time for 180 logs and two followers. | Not measured alone |
| `NodeIdentity.equals` and the list of members without method handles and streams | 10 to 15% of the planning | Not measured alone |
| Route answers share one rate on a node | Each log had its own, so a node sent over 10,000 at once, and got as many new polls. | None in the small copy, which has a sixth of the clients: 806 and 868 ms against 675 and 692. Kept for the generator's delay above, which no other change explains. |
| Urgent polls take at most 5% of the core thread | Each replica requested one, every 2 ms, with all reports. | From 10 to 13% of the core thread to 4%. The worst append was 610 and 737 ms against 675 and 692. |

| Reverted | Why |
| --- | --- |
| Small chunks of requests share a task, so that each of 16 does not wait for a rotation of the core's queue | 839 and 1,228 ms against 675 and 692. The first table was measured with it. |
| A suspicion marks a log only if it is about a member or learner, and not a former one | By reading, nodes stop reporting a former member, so it had nothing to save. |

## What stands in the way

- The first loss runs code that the steady load has not, so every node recompiles its core loop while it has the most work. The warm-up has 8 logs and ordered ids.
- A replica costs a core thread its ticks and reports even without appends: 20 to 40% of that thread at 300 replicas. So little is left for a repair.
- The load generator shares the machine, and is itself up to 340 ms late in the first second. Separate machines were not measured.
- A returning node rejoins all its chains at once. That is not paced, because it would lengthen every rolling restart.
