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
