# acks-0: a refused batch of a producer without acknowledgements is lost

- **Symptom:** A Kafka producer with `acks=0` sends a batch that is too large. Valid batches [are kept and retried](acks-0-batches-dropped.md). It is not stored, and the producer reports success.
- **Why no fix exists:** The client discards a batch once its socket has taken it, and expects no response. A server cannot make it keep or resend one. Storing every batch would remove
  the limits on size and space, and a crash before the sync would still lose it. The append was never acknowledged, so no promise is broken.
- **What is done:** The node closes the connection, as Kafka does, and logs the cause. The options are in [kafka-producer-safety.md](../kafka-producer-safety.md#acks0).
- **Test:** `KafkaUnacknowledgedIT.closesTheConnectionAndLogsABatchThatCannotBeStored`. `storesABatchThatWasSentBeforeACrash` is expected to fail.
