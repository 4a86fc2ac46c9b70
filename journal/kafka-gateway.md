# The Kafka gateway

Services that share 64 logs had to write their own membership and fencing, and only Java had a client. A gateway in each node now speaks
Kafka's protocol over the native client. The alternatives below were decided by argument, unless a figure is given.

## Contiguous offsets

A Kafka client computes a batch's offsets from the first one, and pipelined single appends interleave with other clients'. So the head admits
a batch as one `AppendGroup`. Looking up only its first request id would be enough for a correct Kafka client, but the request is open to any
client, and an overlapping group then puts an id at two offsets. The simulator finds that with its first seeds. The head therefore checks every id.

## Ordering after a failover

Pipelined batches can reach a new head in any order. Retrying `PREDECESSOR_MISSING` until the timeout would keep a batch alive for 10 s after its
predecessor had failed for good, while the client reuses sequences. A batch instead waits for its predecessor's result, and is sent once more only if that succeeded.

## Fetch

A standing subscription for each partition would save a round trip, but its high watermark is stale while it catches up, and clients use that
to detect the end. A fetch queries the range through the read barrier, reads, and subscribes only to be woken and to raise that watermark.

## Groups

The membership is a compare-and-set register beside the checkpoints. The generation cannot be its request id, because compaction also writes it. A random
writer id in the value distinguishes a compaction from a takeover.

## Wrong guesses

- Deleting and re-creating a topic hung every producer. The native client kept the old log ids for good, and now resolves the name again.
- The first comparison showed Kafka recovering from a killed broker in 44 to 89 ms. Once the script waited for the fourth broker before it created the
  topic, the wait was 8,730 ms, so the killed broker had evidently led nothing.

## A history of librdkafka

Two idempotent producers and a group of two consumers ran through four kills and two 5 s pauses of heads and coordinators. All 138,030 acknowledged
records were stored once, in order, and consumed at their acknowledged offsets. The worst waits were 197, 236, 1,003 and 1,047 ms for the kills.

## A second reading

| Defect | How it was found | Fix, and the options that lost |
| --- | --- | --- |
| A running group committed its old offsets for a re-created topic, and skipped that many records. | Reading: a commit that failed with `UNKNOWN_TOPIC` was repeated with a new store. | The stored assignment has its topics' ids, and a member with a replaced topic is removed. A plain rebalance is not enough, because a cooperative consumer keeps its positions. Leader epochs (KIP-320) would also cover consumers without a group, but only newer clients. |
| A producer would keep retrying at a head that is cut off from the servers. | Reading: the answer was `REQUEST_TIMED_OUT`, after which Java's client does not refresh its metadata. | The node closes the connection. `NOT_LEADER_OR_FOLLOWER` would tell librdkafka that a batch of unknown outcome was not stored. |
| librdkafka never started its partitions after `NOT_COORDINATOR` or `COORDINATOR_NOT_AVAILABLE` for an OffsetFetch. | Its test 0107 hung in one run; then reproduced by pausing the controller during an assignment. | The node closes the connection, which it retries without a limit. Kafka rarely shows this, because a later rebalance hides it. |
| The native client refused the added logs of a re-created topic from its cache. | The same hang | It asks a node before it reports `UNKNOWN_LOG` for a query or a group. |
| librdkafka kept producing to the removed partitions of a re-created topic. | Test 0107 | Metadata has topic ids. |
| A Produce of 9 MiB could hold 1.5 million topics, and a record 4 million headers. | Reading the generated codec | The fields of a request are counted, and the size of the headers is checked first. |
| `group.protocol=consumer` hung librdkafka silently. | Trying it | The request is advertised and refused. |
| Members that started together rebalanced three times, in 6 s. | Test 0113 | An empty group waits 500 ms. Kafka waits 3 s. |

## Leader epochs

A consumer kept its position across an accepted data loss, and without a group across the re-creation of its topic. It then skipped new records silently.

| Option | Assessment |
| --- | --- |
| `OFFSET_OUT_OF_RANGE` alone | Works only until the new log has passed the position. |
| Topic ids in Fetch | A client takes the new id from the metadata and keeps its position. |
| The chain's epoch as the leader epoch | Covers a data loss. A new topic starts at the same epoch, so nothing is validated. |
| **The chain's epoch plus a base from the log id** | Chosen. An epoch below the base belongs to a deleted topic, and ends at the start of the log. |
| An epoch that changes only with a data loss | Would spare consumers a metadata request at each reconfiguration, but needs new state in the chain table. |

OffsetForLeaderEpoch is answered from the leader's epoch history, with the end of the epoch's term. A batch carries the epoch of its Fetch and not its own, which
is equivalent and needs no split. That holds only if the local replica served it, and if the epoch is unchanged when the response is made: otherwise a later validation would move
the consumer back without any loss. OffsetFetch returns no epoch for the same reason, because the coordinator's table may be behind.

The same reading found that the HTTP API answered 404 once for a re-created topic, and for its added logs until another request refreshed the routes. The native client now asks a
node before it refuses an append with `UNKNOWN_LOG`, and the HTTP API repeats an operation once after `UNKNOWN_TOPIC`.

## Histories under network faults

`testing/kafka-history/run` has ten faults, each applied to a head and to the coordinator. Runs with faults of 8 s, and one with four faults of 50 s, found no violation.
A leader that is paused or unreachable for the client costs the client's own timeout, 30 s in Java. No broker can end a request on another broker's connection.

## Comparison with Kafka

The first comparison ran on a contended host, and Kafka probably used three of its four brokers. The script now checks the leaders.

It then showed a worst wait of 431 to 637 ms after a kill. The guess was stale metadata and the client's exponential backoff. The logs showed a new head after 22 ms,
and the client's socket closing after 480 ms. The script used `cluster start`, which turns off huge pages, with a heap of 2 GiB, and the kernel frees a process's memory before it
closes its sockets. With the options of a deployment the wait is 47 to 235 ms.

| Three alternating runs on one 32-core machine | chainlog, synced | Kafka 4.4, not synced |
| --- | --- | --- |
| Produced a second, 16 KiB batches | 163,000; 187,000; 177,000 | 87,000; 125,000; 125,000 |
| Produced a second, 2 KiB batches | 32,500; 35,700; 38,000 | 15,500; 22,100; 19,800 |
| p99 at 5,000 a second, ms | 9; 7; 7 | 9; 9; 6 |
| p99 at 40,000 a second, ms | 8; 6; 48 | 16; 11; 15 |
| Consumed a second | 357,000; 371,000; 313,000 | 708,000; 851,000; 511,000 |
| Worst wait after a kill, ms | 47; 146; 235 | 10,106; 9,517; 10,464 |

The gateway overlaps a connection's Produce requests, and a Kafka broker does not, which probably explains the throughput. Half of Kafka's p99 is out of reach at a low rate:
the medians are 2 to 3 ms with a sync against 1 to 2 ms without one, and the tool counts whole milliseconds. No gateway thread was near saturation in a profile.
A Fetch converts each entry and reads at the node's paced rate, where Kafka sends cached files unchanged; the share of each was not measured.

| Change, on separate machines with a round trip of 3 ms | Consumed a second |
| --- | --- |
| Before | 82,000; 107,000; 110,000 |
| The gateway reads its own replica instead of a follower's | 130,000; 133,000; 120,000 |
| Also, a woken Fetch passes no second read barrier | 116,000; 142,000; 128,000 |

The second change saves a round trip only for a waiting consumer, which this tool does not measure.
