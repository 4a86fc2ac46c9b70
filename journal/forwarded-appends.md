# Appends through other nodes

**Problem.** At 21,000 appends/s from 2,500 clients with TLS, a 4-core head is 70% busy, and its loss costs about a second. The minimal chain
carried 1.3 times as much with ingress on several machines. The targets were a worst wait of 300 ms and twice the capacity of 1.0.0.

**Result.** Ingress was built and removed. It shortened no worst wait, its gain in capacity did not repeat, and it added 1,500 lines to the append path.
The code, with its documentation, tests and ten mutations, is the commit "Take a busy log's appends on its followers and standby".

## Design

| Question | Answer |
| --- | --- |
| Who forwards | The followers and the standby. The head keeps a share only while there are fewer than three, so one fault moves at most one node's clients. |
| Who assigns | The head, by a notice to a client. The client then holds a long poll there, whose answer recalls it from a silent ingress. |
| Transport | Numbered peer messages, one in each round. The first gap ends the link. Each client is a connection of its own to the head's pipeline. |
| A new head | The ingress repeats its unanswered appends in order, and clients resend nothing. It repeats nothing behind a refusal, and reports the failure of a repeated append as unknown. |
| A late attempt | An ingress forwards nothing that it has held for 1 s. A session number in each entry was not built. |

Two rules were not obvious. A former head must check its drop state of both stages before it forwards. And a head must admit a duplicated message at most once
for its whole term, because the client may know the append as refused.

## Worst wait

`hot-log.json` with further faults, on two sets of 4-core virtual machines with TLS. Both sets had members that lost 0.3 to 2 cores to their hosts.
A time limit ended every history check, none of which had found a violation. Cells are single runs, in ms.

| Variant | Head frozen | Middle paused for 200 ms | Middle frozen |
| --- | --- | --- | --- |
| Head only | 610; 926; 1,098 | 200; 395; 930 | 889; 257; 461 |
| Three ingresses | 942; 5,374; 487; 1,139 | 377; 3,244; 1,343; 2,785 | 471; 1,090; 524; 1,663 |
| The head keeps a quarter; recall after 120 ms instead of 50 | 1,237; 1,147 | 528; 403 | 1,237; 1,081 |
| The successor is no ingress, with the priorities below | 1,327; 586 | | |
| No readers: head only | 1,122; 1,106 | 309; 166 | 202; 281 |
| No readers: three ingresses | 6,783; 664 | 518; 218 | 283; 590 |

I assumed that a client's cost is proportional to its appends. It is not: wake-ups dominate, and a busier machine amortizes them.

| Cores of the machine at 21,000/s, without readers | Head | Followers | Standby |
| --- | --- | --- | --- |
| Head only | 2.8 to 2.9 | 1.2 to 1.7 | 0.9 to 1.0 |
| Three ingresses | 1.7 to 1.8 | 2.2 to 2.3 | 1.9 to 2.3 |

So the successor has less headroom than before, although it is the node that needs it. The repeated appends also take 100 to 200 ms on links that were
idle, and the new epoch's activation waits behind them.

## Capacity

p50 in ms, in steps of 6 or 7 s, with three tailing readers. Each row is one run.

| Set | Build | 21,000/s | 27,000/s | 34,000/s |
| --- | --- | --- | --- | --- |
| 1 | Head only | 32 | 56 | 122 |
| 1 | Ingress from 7,500/s | 32 | 42 | 231 |
| 2 | Head only | 29 | 287 | 113, with a p99 of 14 s |
| 2 | Ingress from 7,500/s | 40 | 54 | 47 |

| Set | Build | 21,000/s | 25,000/s | 29,000/s | 33,000/s | 37,000/s |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 1.0.0 | 178 | 170 | 328 | 807 | 1,384 |
| 1 | Ingress from 24,000/s | 39 | 55, after a backlog while it started | 61 | 94 | 68 |
| 2 | 1.0.0 | 33 | 19 | 393 | 1,245 | 3,097 |
| 2 | Head only | 28 | 39 | 69 | 90 | 117 |
| 2 | Ingress from 24,000/s | 51 | 47 | 92 | 92 | 301 |

Near 35,000/s a follower that also serves two readers sends 100 MB/s, which is about all that these machines' network carries.

## Where the time goes without ingress

From the new head's state and `/proc/thread-self/schedstat` at each tick:

| Until, ms | What happens |
| --- | --- |
| 115 | Detection |
| 220 | The new epoch activates |
| 600 | The machine is out of processor time, of which the optimizing compiler takes a core. The core thread runs for 10 to 25 ms and waits for 25 to 60 in each iteration. It receives 12,000 to 20,000 appends/s, so the backlog grows. |
| 1,000 | The backlog drains at 25,000 to 30,000 appends/s, with 4,000 to 7,000 entries uncommitted. |

Each of these had a plausible cause in the traces, and none changed the worst wait after a frozen head beyond the spread of the runs:

| Attempt | ms | Code |
| --- | --- | --- |
| Readers pause during a backlog, which is admitted in slices, with a shorter queue on each link | 2,310; 872 | The commit "Pause readers while a chain works off a backlog, and admit it in slices" |
| Compiler threads at `SCHED_IDLE`, background threads at nice 10 | 1,352; 1,548 | |
| The same, with the core thread at nice -15 | 893; 618 | |
| An epoch starts with a lease of 240 ms, because one of 15 ms often expires before its replies | 827 to 1,769, median 1,258; without it 643 to 7,700, median 911. Six alternating runs each | The commit "Start a busy log's epoch with a lease that spans its backlog" |

Not tried: a successor whose code for the head's role is compiled under the real load, and ingress on idle machines outside the chain.
