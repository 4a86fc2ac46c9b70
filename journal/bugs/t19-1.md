# t19-1 (open): Refusals of equal librdkafka records do not end

- **Found by:** a model tester, in the fix of [t16-3](t16-3.md), in 2 of 2 runs.
- **Symptom:** After one oversized record, half of a producer's equal records to eight partitions failed for the remaining 21 s.
- **Cause:** `RenumberingGuard` refuses the first batch of an epoch if it equals the last stored one. That raises the epoch for all partitions, which refuse in turn.
- **Why t16-3 stays fixed:** Undoing it ends these visible failures, but stores records twice without an error under `socket.max.fails=0`. No other fix was tried.
- **Test:** `KafkaProtocolIT.refusesEqualRecordsOnlyOnceAfterOneFailedRecord` is expected to fail.
