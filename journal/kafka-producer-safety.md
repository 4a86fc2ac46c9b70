# Kafka producers that cannot be made safe

## kafkajs

kafkajs 2.2.4 builds each attempt of a call from the start (`src/producer/sendMessages.js`). Two faults follow, both measured on real processes:
a record without a key goes to the next partition and is stored twice, and concurrent calls take their sequences in the order of their random retry delays.
[No server can repair the second](bugs/kafkajs-concurrent-sends.md), and kafkajs holds a lock for each request, so concurrent calls look like awaited ones.

| Option | Assessment |
| --- | --- |
| Deduplicate by content | Drops equal events. |
| Fence a producer that continues on a new connection | Safe, but every failover ends every producer, and the application's own retry then duplicates. |
| A node setting | One application's statement would cover all others. |
| A topic setting | The same within a topic. It needs cluster version 4, so no kafkajs producer could run during the rolling upgrade. |
| **A marker in the client id** | Chosen. The condition is a property of the application, it needs no restart of a node, and it can be deployed before the upgrade. |

A record without a key is refused even with the marker, because an explicit partition looks the same. An empty key is stable and may go to any partition.

Produce version 7 has no error message, and no other response that kafkajs reads has one without SASL. So the client shows only `POLICY_VIOLATION`, and the node logs the cause.
Each cause has its own log interval, so that one refused producer hides no other.

### Recognizing it

The first idea was "ApiVersions version 2 or none, and Produce below 8". That also matches Java 2.0 to 2.3, kafka-python with an `api_version`, and Sarama.
A Metadata version on the connection does not help, because a producer's connection may carry none. The batch's header does:

| Client | Leader epoch | Max timestamp | Other evidence |
| --- | --- | --- | --- |
| kafkajs | 0 | Set | |
| Java | -1 | Set | |
| kafka-python | 0 | Set | Each connection's correlation ids start at 1 |
| Sarama (by its source; not run) | 0 | Unset | |
| librdkafka | 0 | Set | ApiVersions 0 or 3 on each connection |

I assumed that kafka-python writes -1, and a run with `api_version=(2, 1)` was refused. Its correlation ids seemed to tell it apart.
kafkajs starts at 0, but keeps counting when it reconnects. A connection that it reopens after exactly one request therefore escaped the checks, so [both are now refused](bugs/kafkajs-admitted-after-reconnection.md).

## acks=0

kcat with `acks=0` is not idempotent, so default nodes refused every batch, closed the connection, and kcat exited with status 0.

No refusal can reach such a producer. It counts a record as delivered once the socket has taken it, and may exit at once. Before that it receives only ApiVersions and Metadata,
whose requests are the same as those of a consumer. So the only fix is to refuse less:

| Former refusal | Now |
| --- | --- |
| No idempotence | Stored. The rule prevents retries of stored batches, and this producer retries nothing that it has sent. |
| A key in another partition | Stored in the key's partition. The requested one would break the key's order, and no response names an offset. |
| Not the leader | Relayed |
| The request's entries exceed 16 MiB | Deferred, as for kafkajs |
| A quota, an unavailable log, no controller contact, a stop | [Kept and retried](bugs/acks-0-batches-dropped.md) |
| No permission, unknown topic, too large | Lost, as on Kafka. The node logs a warning. |

## Equal records of librdkafka

[The first refusal of an equal record cannot be avoided](bugs/t19-1.md), but each one raised the epoch of all partitions and caused the next.
Ending the producer with a fatal error was proposed; it reports the same failures sooner. Instead, a partition whose refusals have ended now waits for the rest of its backoff
before it stores an equal record. All partitions then finish their refusals with nothing stored in between, and resume in one epoch.

With confluent-kafka, equal records with one timestamp went to 8 partitions for 15 s, and one record was oversized (one run each). Release 1.1.0 failed 5,272 of 9,307, until the end. Now 202 of 8,952 fail, within 0.5 s.
