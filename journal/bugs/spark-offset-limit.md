# spark-offset-limit (open): a limited Spark query never passes a gap (user-4 of 1.2.0)

- **Found by:** A model tester, with Spark 4.3.
- **Symptom:** After a restore, a query with `maxOffsetsPerTrigger` of 1,000,000 was 32 million empty batches from the next record.
- **Cause:** Spark plans a batch from the end offsets alone, and a restore continues above every offset that the lost cluster can have assigned.
- **Why it stays:** No response changes that plan, and a smaller gap would assign offsets twice. The manual names the remedy.
- **Test:** `KafkaReadIT.leavesAGapThatALimitedSparkQueryPasses` is expected to fail.
