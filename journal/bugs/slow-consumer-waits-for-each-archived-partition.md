# A store's outage stopped a slow consumer's live partition for over 30 s (tkafka-3)

- **Found by:** A model tester. The fix of [slow-consumer-misses-archived-reads](slow-consumer-misses-archived-reads.md) caused it.
- **Cause:** The consumer had missed the results of 48 partitions. Its fetch waited for the timeout of each repeated read, eight partitions at a time. It also repeated a read whose failure it had missed, and waited for that whenever the background reads had no room, which gave a pause of 20 s again and again.
- **Fix:** After one failed repetition, no missed result of that connection makes a fetch wait. A missed timeout never does; a missed permanent failure is repeated, so that the consumer learns of it.
- **Still open:** That fetch waits once, for the read's 10 s.
- **Test:** `KafkaReadIT.awaitsNoUnavailableStoreForAConsumerThatMissedAFailure`, seen to fail without the fix. Only `AwaitedReadsTest` covers the first rule, because a node's cache serves the repeated read of a small archive.
- **Rerun:** The longest pause fell from 33 s to 21 s with the first rule, and to one of 11 s with both.
