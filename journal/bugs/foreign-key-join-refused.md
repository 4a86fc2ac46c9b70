# A foreign-key join of Kafka Streams exited with `PolicyViolationException` (user-5 of 1.2.0)

- **Found by:** A model tester, on real processes of 1.2.0.
- **Symptom:** With `key.hash=crc32` in the left table, the join produced no row.
- **Cause:** Streams writes each response to the left record's partition, and only `-changelog` and `-repartition` topics accepted any partition.
- **Fix:** The join's registration and response topics get the same default.
- **Test:** `KafkaAdminIT.admitsAnyPartitionInTheTopicsOfAForeignKeyJoin`, seen to fail without the fix.
- **Cost:** None known.
