# Valid batches with acks=0 were lost when the broker closed a connection

- **Found by:** Model testers and a model developer. The scripts were lost.
- **Symptoms and causes:**
  1. A producer that never reads, such as Sarama, wrote one more batch successfully after an orderly close or a crash. The kernel fails only the second write.
  2. The broker closed 2 s after its half-close, although a slow link still delivered the producer's send buffer.
  3. A large request that waited for a throttle held input memory, so `InputBudget` closed its connection as stalled.
- **Fix:**
  1. A connection with such a batch has `SO_LINGER` 0. Its close is a reset, which fails the next write, and the producer retries.
  2. The broker reads until the client closes, is idle for 5 s, or for a minute. For a client that may never read, it closes after 2 s at the end of a request.
  3. A throttled request is not read beyond 128 KiB before the throttle ends.
- **Still open:** A batch that is on the network at the reset is lost, as is one in a crashed broker.
- **Test:** `KafkaUnacknowledgedIT.failsTheFirstWriteAfterItHasClosedAConnection`, `failsTheFirstWriteAfterACrash`, `readsUntilAProducerHasClosedItsConnection` and `closesNoConnectionThatAQuotaDelays`. Seen to fail without the fix.
- **Cost:** A throttled connection holds up to 128 KiB outside the input budget. A half-closed connection can last a minute.
