# K22 (partly open): a backlog on saturated nodes drains slowly

- **Found by:** A model's runs of `storm.json`.
- **Symptom:** After an outage and a reconnect of all clients on a saturated machine, some appends finish only when the load ends.
- **Reproduction:** The faults of `storm.json`, with 2,500 clients, 8 logs and TLS. Four nodes were pinned to 2 cores, and the generators to others.
  The machine was shared, at a load average of 30 to 60, and each row is one run unless it says otherwise.

  | Generator threads | Offered/s | Result |
  | --- | --- | --- |
  | 1, two runs | 7,000 | Waits of 10 to 14 s, nearly all of it before the generator submitted the append |
  | 6 | 5,000 | Each backlog drained within 7 s |
  | 6, three runs | 9,000, about the nodes' capacity | 130 to 1,700 acknowledgements a second at the end; 345,000 to 496,000 appends unfinished |

- **Cause:** A backlog adds work, so goodput falls below the steady rate.
  1. Late clients make heads hand over, up to 31 times in a run. Each time they resend their windows, and the new head looks the ids up on disk.
  2. Each waiting stream reports its lateness twice a second and pings the members, without a backoff. Those requests outnumbered the acknowledgements.
  3. Clients replace connections that seem silent. In one profile, handshakes took as much CPU as the core threads.
- **Attempt:** Two changes against the first loop. A reconnect storm lasted for as long as many clients were late, up to 60 s. A head told its followers that it
  held appends, and then counted as unreachable only after 30 s. Both scenario tests below passed with them. On real processes, in two pairs of runs, handovers for
  overload fell from 9 and 8 to 3 and 1, but those for unreachability rose from 2 and 13 to 5 and 18. Goodput was no better, with 394,000 unfinished appends
  against 345,000 in the second pair, so the changes were not kept.
- **Second attempt:** Against the other two loops, in the client. Reports and pings backed off to 8 s, and a doubled silence timeout lasted for 30 s. Each version ran three times on an otherwise idle
  32-core machine, beside three such runs at other rates. The ranges overlap, so this was not kept either. Two runs exceeded a limit of 200 s and gave no report.

  | Offered/s | Acknowledged/s in the last 25 s, before | With the changes |
  | --- | --- | --- |
  | 9,000 | 7,186; 8,435; no report | 5,556; 5,781; 8,020 |
  | 13,000 | 769; 5,760; 8,097 | 3,682; 8,236; no report |

- **Third attempt:** After two handovers within 15 s, followers ignored late clients for 60 s. At 11,000/s on that machine, all appends finished in 1 of 6 runs, against 0 of 12 before, so it was not kept.
  With late clients ignored altogether, they finished in 4 of 6. So the first loop matters, but that variant keeps a head that no client reaches. A fix needs evidence that tells such a head from a busy one.
  Most of these runs were behind even before the first fault.
- **Fix:** A head reports when its own queues explain late clients, and then keeps its role; see [the failure policy](../failure-policy.md). Waiting clients [back off](../client-backoff.md).
- **Test:** `SaturationScenarioTest.keepsTheChainThroughAReconnectAndAnOverload`, which failed before, and `keepsTheChainThroughALongOverloadAndThenReplacesACutOffHead`.
- **Measured:** `measure-overload` at `5c79e055`, alternating with 1.1.0, with four nodes on one core of a 32-core machine. [The entry on the client](../client-backoff.md#measurements) has the method and every run.
  At 7,000/s the backlog drained in 14; 14; 15 s, against 12 s in one run of 1.1.0 and not within 16 s in two. No member was removed in nine runs, against removals in five of nine.
- **Second fix:** Followers [notice a storm](../change-cost.md#reconnect-storms) again, and then need 2 s of evidence for a head that no client reaches.
- **Third fix:** In `SaturationScenarioTest.drainsTheBacklogOfAnOutageAtSeventyPercentLoad`, most of the backlog was gone after 8 s, but the busiest devices still waited 7 s after 16 s.
  The light devices kept a queue of 300 ms, in which a window that had fallen to 16 appends grew by only an eighth in each round trip. The worst wait from 12 to 14 s after the outage was 6.9 s with that, 3.3 s with
  a half and 0.88 s with a doubling, which it now has below 500 ms. Those are single simulated runs.
- **Profile:** At `00dff824`, with a profiler on a loaded machine, the backlog of 20,000 had grown to 28,000 after 16 s. Almost nothing was acknowledged for 4 s after the outage, while the one core served the handshakes.
  The JIT compilers then took a quarter of it, about the spare capacity. Nothing was changed for this.
- **Fourth fix:** That test passed by a narrow margin, and an unrelated change gave it 3.1 s. The busiest device needs 210 appends in flight at the standing delay of 0.8 s, and had 16 until the delay fell below 500 ms.
  A window now also grows below 1 s once the delay has halved. The worst wait from 10 to 12 s after the outage fell from 4.2, 6.0 and 3.9 s to 1.1, 1.7 and 1.1 in three seeds, and from 12 to 14 s it is 0.73 to 0.80.
  A least window of 32 or 64 appends left waits of 4.5 to 5.9 s.
- **Open:** The drain takes longer than its target of about 10 s, and at 11,200/s it did not end within 16 s. In one of nine runs, two heads handed over after the reconnect as not reached by their clients.
  The balancer caused up to three epochs in a run, also during the backlog. `300-processes.json` removed members during its warm-up in its one run, and was not repeated.
- **In 1.3.0:** The drain still takes 11 to 12 s. [Its profile](../backlog-drain.md) has the limit and what was tried.
