# Design review

A model that did not write the code made this review. It read all production code of `protocol`, `client`, `cluster`,
`controller` and `replication`. The other modules were only searched for repeated plumbing, dead methods and safety
options. Assumptions about Netty and Ratis were **not** checked against their source.

An append can be followed from `AppendStream` to the tail and back with `docs/architecture.md`. Reading found no defect
in the commit, lease, barrier or coverage rules.

## Defaults that could lose data or give a wrong answer

### Automatic request ids

They started after the highest committed id. A dead process can have that id in flight, so its successor's append with
an equal payload was acknowledged and merged with it.

| Option | Assessment |
| --- | --- |
| Require explicit ids | Safe, but the simplest call needs durable state. |
| Skip a fixed count of ids | Two processes that both die before a commit choose the same start. |
| Skip a random count | A long-lived process eventually passes through the dead one's ids, and frequent restarts use up the range. |
| Start at the time in microseconds, with a random skip only if the clock is behind | Chosen, in `AutomaticRequestIds`, for the Java client and the CLI. The disk queue already started at the clock. |

A collision remains possible, though unlikely, with a wrong clock. The cost: automatic ids are large, so with retention
a small explicit id under the same client id can be refused as expired.

### Unknown topics

`UNKNOWN_TOPIC` is final. A node gave it from a table up to 3 s old, and only the Java client retried, for 150 ms. The
node now waits until a majority has confirmed a poll sent after the request (`TableBarrier`), and answers `UNAVAILABLE`
after 1 s. The client's special case is gone. A mistyped topic now takes a poll and a confirmation to fail.
`UNKNOWN_LOG` is unchanged: a log id comes from a route, and the client retries it.

### The preview of `accept-data-loss`

It counted from a commit offset that can be a second old, and did not say that an empty replica may win over an
incomplete one that holds almost everything. `DataLossEffects` now gives the lost offsets, says when the log becomes
empty, and lists the nodes that are down and the ranges that each discarded replica holds. The fallback stays, because
a log cannot have a gap.

The confirmation planned again, so a survivor that stopped in between made it lose more than the preview had said. It
now carries the preview's offset and is refused below it.

### Replicas with entries that were given up

`DIVERGED` was kept in the node's memory only, and a replica outside the chain was never compared, so it was deleted
once the chain had been whole for 60 s. A list of such nodes would miss one that was declared lost earlier and returns.
The log's record now keeps the epoch and position of each accepted loss (`DataLoss`), and every replica that ends past
that position in an older epoch counts as diverged, whenever it reports.

### An epoch whose members all lost their disks

Resuming from a former member without an operator was considered and rejected. The controller learns of an activation
from a poll, after the first commits, so "not known to be active" does not mean that nothing was acknowledged or read.
Resuming would assign those offsets again and break P3 silently.

### Keys and certificates

They were renamed into place without a sync of the directory. That sync is added; no test cuts the power there.

## Stalls of the controller thread at 1,000 nodes

Placement now ranks each candidate once. Planning 1,024 logs took 286, 296 and 310 ms before and 168, 250 and 267 ms
after, with identical chains. These are three rounds in one JVM each, on a shared 32-core machine at a load average above
40, and not alternated; another run of the old code took 677 to 1,590 ms. The gain is small and unconfirmed.

The status request (35 ms) and the search for spares (60 ms) are unchanged. A gap above 100 ms is not counted as the
nodes' silence, and the shorter ones are below the shortest silence timeout of 150 ms. All three delay a failover that
coincides with them. Status could be built on another thread, because its views are immutable.

## Repeated logic

The duplicate finder reported 217 pairs, 205 of them by shape alone, mostly field lists and option annotations.

| Twin | Result |
| --- | --- |
| Address parsing in the client and the servers, with different grammars | Merged into `protocol.Addresses` |
| The batch reader of two codecs | Merged into `Fields.readBatch` |
| Four directory locks, five atomic file writes | Left. They differ in durability and permissions, and their only common module has no I/O. |
| Two `EventLoopScheduler` classes, and the selection of epoll | Left. The client must not depend on the servers' `transport`. |
| Jackson mappers | Left. Each has the strictness of its own format. |
| Recursive deletion in `launcher` and `bench` | Left. |

## Open findings

- If no replica is complete and every live node is a holder, `accept-data-loss` needs a new node, and the fenced log may
  recruit the first ones as learners. The refusal now says to add a node.
- A client retries `UNKNOWN_LOG` although `ErrorCode` marks it as not retryable.
- A gateway keeps one `Producer` for every client id that has used an automatic id.
- `LocalCluster.deleteCluster` and three setters of `LocalClusterOptions` have no caller.
