# Topic settings for Kafka's tools

## Problem

The two producer checks could be turned off only for whole nodes. Connect's stores hard-code `enable.idempotence=false`, and windowed Streams writes changelogs to the task's partition,
so one tool removed both checks from every topic. The tools create their own topics, and know none of chainlog's configs.

## Options for the default

| Option | Result |
| --- | --- |
| Strict, with settings | No tool starts until an operator creates its internal topics by hand. |
| No checks in any topic from CreateTopics | A parcel topic from `kafka-topics` would lose both, which 1.1.0 gave it. |
| Exempt Connect's client ids everywhere | A topic from the command line would lose them for those producers. |
| **A value `connect`, which topics from CreateTopics get** | Chosen. Only Connect's tasks are exempt there; they deliver at least once anyway, with one request in flight. Compacted topics also allow non-idempotent producers, and Streams' `-changelog` and `-repartition` topics any partition. |

A client id is no credential. The checks guard against wrong settings, not against a producer that lies.

## Representation

The settings are a list of keys and values in the topic, checked against one enum. Fields in the descriptor would each need a default of 0, which is a valid lag and retention.

DescribeConfigs marks chainlog's own keys read-only although they can be altered: MirrorMaker copies every other key, and Kafka refuses those that it does not know.
A deletion of an unknown key succeeds, because MirrorMaker deletes each config that the source leaves at its default.

## Large groups

80 members with 300 topics stored more than `max-payload`, and rebalanced for ever. Compression would move the limit, and needs a format version; several entries would need an atomic switch between them.
Such a group is now stored without its members. That still fences a former coordinator, and costs one rebalance at a failover.

With 80 members and 300 topics, the group delivered all records after 8.1 s, and 4.5 s after its coordinator was killed (one run).

## The real tools

Each ran once while a node was killed about every 11 s, and passed: Streams (stateless, count, repartition, purge, window, restore, join), distributed Connect, MirrorMaker from Kafka 4.4 and from chainlog,
and Flink and Spark with event time. Of 31 admin calls, 7 still fail: added partitions, the offset of the highest timestamp, a name of 236 characters, and descriptions of log directories, quotas, producers and reassignments.
