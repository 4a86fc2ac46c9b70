# An expired batch was stored after later, acknowledged ones (kafka-2 of 1.2.0)

- **Found by:** A model tester, on real processes of 1.2.0.
- **Symptom:** The kernel retransmitted the requests of a closed connection, and the log had `0 3 ... 12 1 2`. Compaction then removed the key's latest value.
- **Cause:** A retried batch may pass abandoned sequences, but a batch was bounded only by the end of its epoch, so the delayed one filled the gap.
- **Fix:** The head refuses a new batch if its producer has stored any higher id. It answers a stored retry before that check.
- **Test:** `KafkaProtocolIT.storesNoAbandonedBatchAfterALaterOne`, seen to fail without the fix.
- **Cost:** If `BatchOrder` wrongly takes a batch for the oldest, the earlier one now times out instead of being reordered.
