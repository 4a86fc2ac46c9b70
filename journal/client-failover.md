# How a client finds the new head

## Problem

A paused or cut-off head closes no connection, and a failed middle or tail makes appends just as late without any
need to resend. A resend timer is therefore either too slow for the first case or causes resends in the second.

## Choice

Lateness triggers only a question. After 50 ms without an acknowledgement, or at once after a failure, the runtime polls
the log's members for the route, and a stream resends only when its head or its connection has changed.

- Polls belong to the runtime, on connections of its own. In `FailoverTest`, 500 late clients cause at most 40 polls in
  200 ms. The interval is a sixteenth of the wait so far, from 4 to 150 ms.
- A member that has owed an answer for 20 ms is skipped. After 200 ms nodes outside the route are asked too, because a
  truck that was offline may know only former members.
- Subscriptions use the same polls. A broken chain stops heartbeats on every member, so a short heartbeat timeout would
  move readers off healthy members and onto the failed one.
- One timer per thread sweeps the unfinished operations, instead of one timer per append.
- The client waits for `Welcome` before it appends. That costs a round trip per connection, and keeps an append from
  reaching a log with the same id in another cluster.

No alternative was built. In simulated time with a 1 ms round trip, `FailoverTest` bounds the client's share of the wait,
from the new route to the acknowledgement: 15 ms after a crash, 20 ms after a pause and 4 ms after a handover.

## What the tests missed

On a real clock a new session did not connect on its first use, because its reconnection time was read a moment after the
caller's time. That cost 100 to 200 ms per address. The scripted clock stood still within a call, so no test saw it; it
now advances at every reading.

## A lost SYN

On real machines one lost SYN made a head change take a second, which is TCP's first retransmission timeout. After 100 ms without a
TCP handshake the client now opens a second socket, and keeps whichever connects first. Replacing the first socket would never succeed on
a link with a longer round trip. Waiting for `Welcome` instead of the handshake would double the connections to an overloaded node. The
gain is shown only in simulated time.

## Sweeps in a reconnection storm

A profile of the 3 s after all clients of `by-parcel.json` reconnect had a third of the client threads' time in sweeps, which visited
thousands of waiting operations every 4 ms. The interval now grows by 5 µs for each operation, and a new route still causes a sweep at once.
Its gain was not measured alone. A wrong guess was the kernel's search for free ports among sockets in `TIME_WAIT`: `connect` took 21 µs, and
a whole reconnection about 80 µs.

## First measurement

One run of a shortened `failover.json` (6,000 appends/s, 2,000 clients, three synced copies on one virtual disk) on a shared
32-core machine at a load average of about 48. The load generator's own delay was 21 ms at p99, and the waits were not
split between client and servers. It had no violation.

| Fault | Worst append wait | Resends |
| --- | --- | --- |
| Middle killed | 348 ms | 0 |
| Tail cut off | 128 ms | 0 |
| Head killed | 354 ms | 690 |
| Head paused | 180 ms | 638 |
| Head stopped | 217 ms | 75 |

## Long polls and standby connections replace the polls

The polls above looked cheap only because the benchmark's clients shared a runtime. With one for each of 2,000 devices, a head that was
unreachable for 200 ms caused 26,431 polls and 7,958 connection attempts, and with TLS a head crash took about 1.5 s on real machines.
A client now holds a long poll at the head and at two followers. Forwarding appends through followers was not built.

| Version | Setup, with TLS and 6,000 appends/s, three runs | Head crashes | Head is frozen |
| --- | --- | --- | --- |
| 1.0.0 | Real machines, 2,000 clients | 1,442 to 1,540 ms | 1,036 to 1,507 ms |
| Head and successor, all answered at once, with the new failure detector | The same workload on other machines | 113 to 160 ms | 130 to 164 ms |
| The same client, commit `f34a8c3` | One quiet 32-core machine, 5,000 clients | 126, 130, 132 ms | 137, 133, 133 ms |

Three changes followed, in commits `fe43953` to `3fb851e`. Their gains are shown only in simulated time.

- **Most answers are not urgent.** In a trace on a loaded machine, 5,000 answers took over 50 ms and the first acknowledgements waited behind them,
  although only 376 appends were resent. A client with a late append now reports it and is answered first, and the rest are paced.
- **One standby is too few.** On real machines at 21,000 appends/s, a head that froze 3 s after a handover cost 2.4 and 2.6 s, against 0.4 s without
  the handover: many clients had not yet connected to the new successor. Connecting sooner would add handshakes to the backlog, so the client connects to
  both followers beforehand, at the price of a third descriptor.
- **A lost connection is not a failed node.** The first version treated it so, and a late client in a reconnection storm connected to every member.

Answering a change of the successor at once would put thousands of writes on the head just as it recovers from a stalled middle, so that was paced from the start.
