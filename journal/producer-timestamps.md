# Producer timestamps and the default key hash

Stream processors gave wrong answers without an error. Flink put 600 scans of six hours into one hourly window, because every record had the head's time.
A Kafka Streams join returned 210 of 600 rows, because the command line created topics with CRC32C and Kafka's protocol with murmur2.

## Where the timestamp is stored

| Option | Assessment |
| --- | --- |
| Replace the batch's time | Breaks retention, the time index and fingerprints, and lets one device's clock trim a log. |
| A hidden header, as in the prototype | Headers count in the comparison of retries, and earlier clients would show it. |
| **Extension tag 5** | Chosen. It takes 11 bytes, or 17 in an entry without other fields. |

I expected to strip the tag for clients of 1.1.0. They skip unknown tags, and their fingerprints and retry comparison do not cover it, so nothing is converted.
The command line of 1.1.0 read 1,000 such entries with equal positions.

Nodes of 1.1.0 would also store the tag. It still needs cluster version 4, because their gateways ignore it: a reader's timestamps would jump between both kinds with each
leader, and a stream processor would discard the records after a jump as late. Below version 4 the Kafka gateway drops it, since every Kafka record has one. Other writers asked for it, and are refused.

A retry with another timestamp is the same append. kafkajs reads its clock for each attempt, as would many HTTP devices, and a Kafka batch can be retried across the finalization.

## Kafka's search by time

| Option | Assessment |
| --- | --- |
| The append time alone | After a backfill every search returns its start, with a record that is older than the requested time. |
| An index of the highest producer timestamp | Exact, but it changes the stored index and its copies, and one wrong clock makes every later search return that record. |
| Scan from 1 s before the append time | The first choice, and wrong: it skipped the records of a clock that was further ahead. |
| Refuse timestamps over an hour ahead, and scan that hour | An hour of a busy log is 20 GB. |
| **For each run of the index, the highest leading timestamp and the largest lead** | Chosen. It adds 16 bytes to a segment in the checkpoint and leaves the index files as they are. Every replica derives it from the batches, so copies need no message. A wrong clock gives Kafka's answer. A scan of over 16 reads returns an earlier offset, which skips nothing. |

## The key hash

murmur2 is the only candidate, because Streams partitions its internal topics with it. librdkafka's default is CRC32, so it needs `partitioner=murmur2_random`, and is refused with that advice otherwise.
Clients of 1.1.0 read each topic's hash from the node. `Destination.selectLogIndex` assumed CRC32C, and would have been wrong for new topics, so it is removed.
`topic create` without `--key-hash` takes an existing topic's hash, so that a deployment script can still be repeated.

## Results

| Run | 1.1.0 | Now |
| --- | --- | --- |
| Flink 2.2.1, hourly windows by event time | 1 window | 6 windows of 100 |
| Spark 4.3.0, the same | 1 window (an earlier run) | 6 windows |
| Streams 4.4.0, join with the topic `default` | 210 rows | 600 rows |
