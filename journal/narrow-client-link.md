# Two regressions against 1.1.0

Both causes were found by reading. Neither workload was run again afterwards, because no quiet machine was free.

## A head behind a narrow link to its clients

In `gray-failures-short.json` such a head sometimes stayed for the whole fault, which cost 1.7 s instead of 0.35.

| Cause | Change | Test that fails without it |
| --- | --- | --- |
| The workload's earlier faults remove followers 7 s apart. One more removal raises the log's backoff to 16 s, and a backoff blocked the handover. | The head must only be older than the backoff is long. After a handover that is the former rule. | `BusyLogFailoverTest` |
| Each client's first report, after a short wait, used up its one report in 4 s. If those moved no head, the followers heard nothing more for that long. | Only a report that the queue explains counts. | `ReconnectStormTest` |

The evidence must still last 0.5 s, so the usual 0.35 s remains above the 0.23 s of 1.1.0's better runs.
The simulator did not show either cause: it narrows a machine's whole inbound link, and the head then moved within 0.3 s.

## Rolling restarts

`rolling-restart.json` had worst waits of 365 to 614 ms, and the generator was about as late. Its sizing assumed 30 µs for an append, and gave it two threads for 20,000 appends/s.
With TLS and without the optimizing compiler an append takes [about 95 µs](sparse-links.md#the-generator), so both threads were nearly saturated before any restart added its handshakes.
The sizing now counts that cost, and the connections to new followers, which gives four threads. A starting JVM's warm-up, the other suspect, was not examined.

[Later changes](late-client-reports.md) replace the rules of the first section.
