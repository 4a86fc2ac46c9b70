# Request ids for Kafka consumers

**Problem.** A restore loses an entry that a consumer has processed, and its sender repeats it. A native reader recognizes the repetition by client id and request id.
A Kafka consumer had no way to get them (`bugs/kafka-reader-after-restore.md`).

## No default helps an unchanged consumer

Take two histories. In one, the consumer processed the entry before the loss; in the other, it had not fetched it. Everything that the restored cluster has is equal in both:
the entry, its id and any offset commit after it are lost. The cluster must deliver the retry in the second history, so it delivers it in the first.
Only the consumer's own state differs, so the consumer must compare an identity, in any interface. It needs that identity for the lost entry too, before anyone knows of a loss.

The question is therefore only how a program that makes this comparison gets the identity. The options were decided by argument.

| Option | Verdict |
| --- | --- |
| A header for every consumer | It helps no program that does not read it. It changes what all see: MirrorMaker would store it, and add another at each hop; Connect sinks and Streams would copy it to their output; and fetches of small records would grow by 25 to 60 bytes each. |
| The producer id and sequence of Kafka's batch header | No stock consumer passes them to the application. |
| A header only after a gap | The lost entry was fetched before the gap existed. |
| A topic setting | It changes the records of the topic's other consumers, and a consumer depends on an operator's setting. A restore of an older setting would remove the header. |
| **A marker in the consumer's client id** | Chosen. It is in the program that reads the header, works for every topic and for entries stored earlier, and needs no state or cluster version. Every stock client sends its client id in each Fetch. |

The header is last, so `lastHeader` returns the node's value even if a producer has set one of that name. A node of 1.1.0 ignores the marker, so `BillingGroupMember` stops at a record without the header.

A restarted Kafka producer has a new producer id. Its repetitions are new requests with or without a restore, as in Kafka.
