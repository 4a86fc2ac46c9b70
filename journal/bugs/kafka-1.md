# kafka-1: idempotent producers store records twice after a new epoch

- **Found by:** A model tester, on real processes.
- **Symptom:** Idempotent producers stored records twice in an outage or a failover.
- **Cause:** A producer that raises its epoch renumbers batches of unknown outcome.
- **Fix:** A stalled log takes no further batch, and a permanent refusal waits until earlier batches are resolved, which is enough for Java's client. librdkafka raises the epoch of all partitions after any failed record (`rd_kafka_idemp_drain_epoch_bump`). Its renumbered batch is the same request as new, equal records, so acknowledging it could lose records. `RenumberingGuard` instead refuses an epoch's first batch if its first record equals one in the producer's last five stored batches. A batch with an invalid record gets the same code, unless this connection has acknowledged the stored ones, because it can include them.
- **Side effect, also fixed:** Quick `NOT_ENOUGH_REPLICAS` answers ended librdkafka with "Unable to reconstruct MessageSet". Its backoff, `(1 << (retries - 1)) * retry_ms`, overflows at the 26th retry, so records of one batch can become due at different times. It does not count retries after `NOT_LEADER_OR_FOLLOWER`, which it now gets.
- **Delayed original:** It could arrive after its renumbered copy, or between the guard's comparison and that copy. Each batch is now a conditional `AppendGroup`, which the head refuses if the producer has a higher id than a limit: the end of the batch's epoch or, for an epoch's first batch, the id that the guard compared. That replaces the guard's probes.
- **Trimmed original:** Nothing is left to compare, so the guard refuses one batch for each unreadable one among the last five. This assumes that a renumbered batch holds at least the rest of its original, which had fitted the same limits.
- **Test:** `KafkaProtocolIT.passesNoFurtherBatchToALogThatCannotCommit`, `delaysAPermanentRefusalUntilTheBatchIsTheProducersOldest`, `refusesRenumberedBatchesThatMayBeStored`, `storesEqualRecordsOfANewEpochThatCannotBeRepetitions`, `reportsAnUnknownOutcomeForAnInvalidBatchThatMayRepeatRecords`, `storesNoDelayedOriginalOfARenumberedBatch` and `refusesRenumberedBatchesThatMayBeTrimmed`. Seen to fail without the fix. `GroupAppendScenarioTest.refusesAConditionalGroupAfterAHigherIdOfItsClient` covers the head. The trimmed case was shown only with raw requests to real nodes.
- **Rerun:** All three scripts pass. In the failovers with refused records, 0 of 39,494 acknowledged records were stored twice, and 139 were reported as failed. Without the guard, 76 of 45,219 were stored twice. The script of t12-2, which kills nodes under producers with a timeout of 3 s, had 4 to 12% duplicates before the conditional group, and none of 76,213 and 88,799 with it.
- **Cost:** A refused batch can include records that were never stored. After a new epoch, new records that equal recent ones fail, for about as many records as five stored batches hold. If one of those batches is trimmed, up to five new ones fail on each connection. An epoch's first batch takes one more round trip, and two for each compared batch. The client protocol has a new request type, 21.
