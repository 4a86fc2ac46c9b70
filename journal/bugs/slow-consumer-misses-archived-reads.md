# A slow Kafka consumer never got an archived partition (tkafka-1)

- **Found by:** A model tester of the fixes for 1.3.0, with Java's client, kafka-python and kafkajs.
- **Symptom:** A consumer that took over 5 s between fetches got no record of an archived partition while another partition had traffic.
- **Cause:** A fetch never waited for a read of the archive, and `RetainedReads` dropped its result after 5 s. The next fetch started the read again.
- **Fix:** `AwaitedReads` records for each connection which reads its fetches have left behind. If such a read has succeeded and its result is gone, the next fetch reads again and waits. A longer retention would only move the threshold, and hold the memory for consumers that have left.
- **Test:** `KafkaReadIT.servesArchivedRecordsToAConsumerThatFetchesRarely`, seen to fail without the fix. The tester's script was lost.
- **Cost:** Such a consumer's entries are read twice. If the store fails between the two reads, its other partitions wait once for the read's timeout.
