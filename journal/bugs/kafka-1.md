# kafka-1: idempotent producers store records twice after a new epoch (partly open)

- **Found by:** A model tester, on real processes.
- **Symptom:** Idempotent producers stored records twice in an outage or a failover.
- **Cause:** A producer that raises its epoch renumbers batches of unknown outcome.
- **Fix:** A stalled log takes no further batch, and a permanent refusal waits until earlier batches are resolved, which is enough for Java's client. librdkafka raises the epoch of all partitions after any failed record (`rd_kafka_idemp_drain_epoch_bump`). Its renumbered batch is the same request as new, equal records, so acknowledging it could lose records. `RenumberingGuard` instead refuses an epoch's first batch if its first record equals one in the producer's last five stored batches, unless this connection has acknowledged those.
- **Side effect, also fixed:** Quick `NOT_ENOUGH_REPLICAS` answers ended librdkafka with "Unable to reconstruct MessageSet". Its backoff, `(1 << (retries - 1)) * retry_ms`, overflows at the 26th retry, so records of one batch can become due at different times. It does not count retries after `NOT_LEADER_OR_FOLLOWER`, which it now gets.
- **Still open:** An original that arrives after its renumbered copy, as through a paused leader, or that is already trimmed. The first needs a head that refuses a producer's lower epochs. Heads know no epochs, so that is a change of `AppendGroup`, and was not attempted.
- **Test:** `KafkaProtocolIT.passesNoFurtherBatchToALogThatCannotCommit`, `delaysAPermanentRefusalUntilTheBatchIsTheProducersOldest`, `refusesRenumberedBatchesThatMayBeStored` and `storesEqualRecordsOfANewEpochThatCannotBeRepetitions`. Seen to fail without the fix. `storesNoDelayedOriginalOfARenumberedBatch` is expected to fail.
- **Rerun:** All three scripts pass. In the failovers with refused records, 0 of 39,494 acknowledged records were stored twice, and 139 were reported as failed. Without the guard, 76 of 45,219 were stored twice.
- **Cost:** A refused batch can include records that were never stored. After a reconnection and a new epoch, new records that equal recent ones fail, for about as many records as five stored batches hold. An epoch's first batch takes three more round trips.
