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
to detect the end. A fetch queries the range through the read barrier, reads, and subscribes only to be woken.

## Groups

The membership is a compare-and-set register beside the checkpoints. The generation cannot be its request id, because compaction also writes it. A random
writer id in the value distinguishes a compaction from a takeover.

## Wrong guesses

- Deleting and re-creating a topic hung every producer. The native client kept the old log ids for good, and now resolves the name again.
- The first comparison showed Kafka recovering from a killed broker in 44 to 89 ms. Once the script waited for the fourth broker before it created the
  topic, the wait was 8,730 ms, so the killed broker had evidently led nothing. The throughput runs in `docs/kafka.md` precede that fix.

## A history of librdkafka

Two idempotent producers and a group of two consumers ran through four kills and two 5 s pauses of heads and coordinators. All 138,030 acknowledged
records were stored once, in order, and consumed at their acknowledged offsets. The worst waits were 197, 236, 1,003 and 1,047 ms for the kills.

## Inconclusive comparison with Kafka

`testing/bench-kafka/compare-stock-clients chainlog` (or `kafka`) runs Kafka's performance tools: one Java producer, records of 1,000 bytes and
16 partitions with three copies, all on one 32-core machine with one disk. chainlog syncs, and Kafka 4.4 by default does not. The host was
contended, and Kafka probably used only three of its four brokers in the first four rows, so these runs rank neither system.

| Each run | chainlog | Kafka |
| --- | --- | --- |
| Produced a second, 16 KiB batches | 81,000; 107,000; 42,000 | 78,000; 77,000; 46,000 |
| Produced a second, 2 KiB batches | 14,800; 18,800; 24,200 | 17,300; 14,800; 7,500 |
| p99 at 10,000 a second, ms | 11; 70; 8 | 18; 21; 38 |
| Consumed a second | 301,000; 132,000; 329,000 | 141,000; 423,000 |
| Worst wait when a node is killed, ms, on another, loaded machine | 190; 193; 149 | 8,730 |
