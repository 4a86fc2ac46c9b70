# t19-1: refusals of equal librdkafka records did not end

- **Found by:** A model tester, in the fix of [t16-3](t16-3.md), in 2 of 2 runs.
- **Symptom:** After one oversized record, half of a producer's equal records to eight partitions failed for the remaining 21 s.
- **Cause:** `RenumberingGuard` refuses the first batch of an epoch if it equals the last stored one. That raises the epoch for all partitions, which refuse in turn.
- **Fix:** librdkafka sets a record's timestamp once, in `produce` (`rdkafka_msg.c`). The guard omits the batches that its connection has stored if the new record is later than all of theirs. At high rates, a batch can start in the millisecond in which the previous one ends. A partition that has refused therefore takes no later record for 1 s, in which the other partitions' refusals end.
- **Second fix:** Equal records whose timestamps the application sets also [wait for the backoff](../kafka-producer-safety.md#equal-records-of-librdkafka). One round of refusals remains. With an equal timestamp, a new record and the renumbered copy of one whose response the client has ignored (t16-3) are the same bytes. Storing it can duplicate a record, and acknowledging it can lose one. The former expected failure required exactly that decision, so `KafkaProtocolIT.endsTheRefusalsOfEqualRecordsAfterOneFailedRecord` replaces it.
- **Test:** `KafkaProtocolIT.storesAnEqualRecordOfANewEpochOnlyIfItsTimestampIsLater` and `delaysLaterRecordsWhileARefusalMayCauseFurtherEpochs`. Seen to fail without the fix.
- **Rerun:** The script passes. With 24 partitions, no record failed at 8,000 and 17,000 equal records/s. At 55,000/s the failures ended within 1 s, or 3 s with `linger.ms=500`.
- **Cost:** That wait of 1 s. A client that ignores a response, keeps its connection and gives the retried record a new timestamp and epoch would store it twice. No tested client does, by its source: librdkafka replaces a timestamp only for the delivery report (`rd_kafka_msgbatch_handle_Produce_result`), and kafkajs, which renews it, and kafka-python keep the epoch 0 of InitProducerId.
