# Sarama got success for records that were never stored (tkafka-2)

- **Found by:** A model tester, on real processes with Sarama 1.22.1.
- **Symptom:** A response was lost, and the stored batch was trimmed before the retry. 520 acknowledged records were in no log.
- **Cause:** Sarama builds its batches again after a broken connection, so the retry had stored and new records. The head answers `REQUEST_EXPIRED` for a group with any trimmed id, and the broker made that `DUPLICATE_SEQUENCE_NUMBER`, which is a success.
- **Fix:** That code needs the producer's highest id to have reached the batch's last id, in the same epoch. Otherwise the batch gets `OUT_OF_ORDER_SEQUENCE_NUMBER`, as it does without the trim. HTTP reports such a group as refused, and has no such fault.
- **Test:** `KafkaProtocolIT.confirmsNoNewRecordInTheRetryOfATrimmedBatch`, seen to fail without the fix.
- **Rerun:** The script loses nothing. The merged batch fails, although its first records were stored.
- **Cost:** One query for the retry of a trimmed batch.
