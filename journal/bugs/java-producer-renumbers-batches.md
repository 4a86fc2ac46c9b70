# Java's idempotent producer stored records twice after an expired batch (kafka-1 of 1.2.0)

- **Found by:** A model tester, on real processes of 1.2.0.
- **Symptom:** After an outage slightly longer than `delivery.timeout.ms`, the log had `0 1 2 3 4 2 3 4`.
- **Cause:** `RenumberingGuard` was off for Java's client, on the assumption that it keeps its epoch until its batches are resolved. Client 4.4 raises it when the oldest batch expires, and renumbers the others.
- **Fix:** Every client gets the guard. So that it refuses fewer new records, `StoredRuns` keeps a producer's last stored batches for the whole server instead of one connection: a record with a later timestamp then needs no read after a reconnection.
- **Test:** `KafkaProtocolIT.refusesRenumberedBatchesThatMayBeStored` with Java's name, seen to fail without the fix, and `storesALaterRecordOfANewEpochAfterATrimAndAReconnection`.
- **Expected failures:** `KafkaProtocolIT.storesAnEqualRecordOfJavasClientAfterAnAcknowledgedOne` and `GatewayIT.storesANewKafkaRecordAfterAFailureBehindAnAppendOnlyGateway`.
- **Cost:** Java's client gets [librdkafka's failures](kafka-1.md): a renumbered batch that is stored fails with `UNKNOWN_SERVER_ERROR`, and so can up to five new batches at another leader if the last ones are trimmed. The server keeps up to 32,768 runs.
- **Still open:** [t19-1](t19-1.md) with Java's client: 6,000 equal records went to 8 partitions, and one was oversized (one run each). With the client's own timestamps only that one failed. With one fixed timestamp, 2,716 more failed, until the end; none was stored twice. The backoff ends the refusals only if all partitions resume in one epoch, and Java's client keeps a retried batch in its old one. Trusting the responses of a live connection should end it for that client, which by my recollection of its source ignores none. That would make safety depend on the client's name again, so it was not done.
