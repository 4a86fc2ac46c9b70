# trim-inside-batch (open): DeleteRecords is exact only for Kafka clients

- **Cause:** The store keeps the whole batch at the trim offset, and `LogBounds` reports the store's start unless the topic is compacted.
- **Proposed fix:** Start every log without an archive at the table's trim offset. The refusal of the last trimmed entry must carry its fingerprint, or a reader whose position is at the trim offset cannot resume.
- **Test:** `TrimScenarioTest.servesNoEntryBelowATrimOffsetInsideABatch` is expected to fail.
