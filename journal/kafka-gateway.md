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
