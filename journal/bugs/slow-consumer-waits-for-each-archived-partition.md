# A store's outage stopped a slow consumer's live partition for over 30 s (tkafka-3)

- **Found by:** A model tester. The fix of [slow-consumer-misses-archived-reads](slow-consumer-misses-archived-reads.md) caused it.
- **Cause:** The consumer had missed the results of 48 partitions. Its fetch waited for the timeout of each repeated read, eight partitions at a time.
- **Fix:** After one failed repetition, no missed result of that connection makes a fetch wait.
- **Still open:** That fetch waits once, for the read's 10 s and 1 s for each further eight partitions.
- **Test:** `AwaitedReadsTest` covers the rule. No system test shows the wait, because a node's cache serves the repeated read of a small archive.
