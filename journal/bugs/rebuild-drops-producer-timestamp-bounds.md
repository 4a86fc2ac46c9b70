# After `node rebuild`, Kafka's search by time skipped records (upgrade-5 of 1.2.0)

- **Found by:** a model tester.
- **Symptom:** A rebuilt member answered "no such record" for records whose producer timestamp is later than their append time.
- **Cause:** The rebuild wrote its checkpoint in format 3, which has no bounds of producer timestamps.
- **Fix:** It takes the cluster version from the source's catalog. Without a catalog it uses version 4 if any entry has such a timestamp, which only that version stores. The latest version would prevent a rollback.
- **Test:** `ProducerTimestampSearchTest.skipsNoEntryAfterARebuildWithoutACatalog`.
- **Cost:** None. A directory that 1.2.0 has rebuilt keeps the fault until those entries are trimmed or the replica is replaced.
