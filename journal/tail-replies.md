# Replies from the head or from the tail

**Problem.** The tail learns of a commit first. If it answers the client, an append takes four hops in place of five, and
every client needs a second connection.

**Choice: the head replies.** Commit `d31c39e` has the other design, behind `--generator-jvm-option=-Dchainlog.tail.replies=true`.

## What was built

A client sends `WatchCommits` with its id to the tail, which then acknowledges each of that id's entries as it commits. Once the tail has
confirmed the watch, the client marks its appends, and the head sends no acknowledgement for a marked new entry. The head still answers
retries and sends refusals. After a lost watch or a new epoch, the client resends what is in flight.

It passed `bench`'s check in every run below, and in one with duplicates and reconnections. It was not run under faults or in the simulator.

## Measurements

Alternating runs on AMD EPYC VMs with one virtual ext4 disk each, every member syncing, 1 KB payloads and three readers a log. Times are in ms.

**One replica a node**, on separate 8-core machines, in [two series](sparse-nodes.md) separated by a semicolon:

| | Head | Tail |
| --- | --- | --- |
| 4,000/s: p50 | 6.4, 6.3, 13.5; 11.3, 8.4, 6.0, 6.3 | 7.7, 5.4, 8.3; 8.8, 7.1, 5.3 |
| 4,000/s: p99 | 15, 12, 25; 19, 15, 11, 11 | 31, 12, 17; 17, 13, 10 |
| 20,000/s: p50 | 10.0, 8.7, 21.6; 14.2, 11.6, 8.6, 9.5 | 9.2, 9.3, 12.9; 10.6, 9.9, 7.9 |
| 20,000/s: p99 | 38, 41, 55; 24, 97, 19, 75 | 32, 24, 29; 50, 28, 17 |
| Second series: the head's TCP segments, millions | 2.2, 2.8, 2.6, 2.8 | 1.9, 1.9, 2.0 |
| Second series: CPU seconds of all three nodes | 105, 88, 90, 90 | 97, 97, 95 |

In the second series' first run the head moved to another node.

**32 replicas a node**, six nodes and the generators on one machine:

| | Head | Tail |
| --- | --- | --- |
| 8 cores, 30,000/s, 5,000 clients: p50 | 7.2, 4.6, 15.8 | 6.6, 14.5, 55.0 |
| p99 | 44, 23, 66 | 35, 120, 283 |
| Server CPU µs per append | 140, 142, 149 | 138, 145, 147 |
| 32 cores shared with builds, `average.json`: p50 | 23, 18, 6.4 | 4.8, 113, 54 |
| p99 | 319, 434, 25 | 21, 803, 432 |

The builds decided the last two rows, which show nothing. In the slow 8-core runs the generator itself was late.

## Why the head

On separate machines the tail probably helps a busy log: the median p99 at 20,000/s is 29 against 41 ms, and the head handles about 30% fewer
packets. The ranges overlap, and the median log gains nothing measurable. The costs are certain:

- Twice the connections, TLS sessions and descriptors, for 20,000 devices.
- A failure of the tail makes every client reconnect and resend. Today clients do not notice it, and reconnection is
  [the slowest part of a head's failover](failover.md).
- A client must merge answers from two connections, in every language that implements the protocol.
