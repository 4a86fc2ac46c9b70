# expiry-after-trim (open): new Kafka records fail after an expiry in a trimmed or compacted log

- **Found by:** A model tester saw Java's records fail with `UNKNOWN_SERVER_ERROR` in a compacted topic. That run was not traced; this is the known path to that code.
- **Cause:** The producer renumbers its unresolved batches in a new epoch. `RenumberingGuard` cannot compare them with entries that a trim or a compaction has passed, so it refuses as many batches as may be repeated. See [java-producer-renumbers-batches](java-producer-renumbers-batches.md).
- **Why it stays:** Accepting them would store records twice. A comparison needs a digest of each producer's last batches that outlives the trim, which is a new format.
- **Test:** `KafkaProtocolIT.storesANewRecordOfANewEpochAfterATrim` is expected to fail.
