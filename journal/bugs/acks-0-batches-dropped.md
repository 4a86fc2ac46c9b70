# Valid batches with `acks=0` for healthy logs were dropped (known-4 and known-14 of 1.2.0)

- **Found by:** A model tester, on real processes of 1.2.0.
- **Symptom:** The producer reported success. 900 of 1,000 records were lost at a leader without controller contact, 100 of 1,000 under a quota, and 6 to 122 at a graceful stop.
- **Cause:** These batches got the retryable refusals of producers that retry, and the close that followed discarded the connection's unread input.
- **Fix:** The server is the one that retries: `UnacknowledgedBatches` keeps each stream's batches in order, and repeats them with the same request ids. A quota holds the connection back. An unavailable log does not, so that the producer's other logs continue. A connection with such batches is half-closed and read to its end. A stop does that before the handover, while logs that need the node still commit, and again at its end.
- **First attempt:** It lost 687 of 2,000 records in one of three stops on overloaded cores, after a fixed drain of 5 s. The likely cause, by reading: 16 small requests overlapped, and batches that had passed their predecessor were retried one round trip at a time. Now 256 overlap, the queue retries them together, and the drain continues while it makes progress.
- **Regression, found by a model tester:** Sarama never reads such a connection, so it missed the half-close and stayed at a cut-off node, which lost 4,834 records in 48 s. The node now closes the connection 2 s later, after it has read the kernel's input. The batch whose write causes the reset is lost, which no server can prevent.
- **Second regression, from the same tester:** Kept batches of a deleted topic entered a new topic of that name. Each retry now compares the log id. Only the tester's script covers this.
- **Test:** `KafkaUnacknowledgedIT.failsTheWritesOfAProducerThatNeverReadsAfterAnInvalidBatch` covers that regression. `KafkaUnacknowledgedIT.storesTheBatchesThatFollowAnInvalidOne`, `storesBatchesThatANodeReadsDuringItsStop`, `keepsBatchesUntilTheControllersReturn` and `keepsABatchThatAQuotaRefuses`.
- **Cost:** Kept batches take up to half of the Kafka port's share of the heap, beyond which they are dropped. A stop takes up to 100 ms longer with idle Kafka clients, and about 2 s with a producer that does not close its connection, and up to 16 s with a backlog.
