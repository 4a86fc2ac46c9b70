# trim-inside-batch: DeleteRecords was exact only for Kafka clients

- **Cause:** The store keeps the whole batch at the trim offset, and `LogBounds` reported the store's start unless the topic was compacted.
- **Fix:** From cluster version 4, a log starts at the table's trim offset, also after `log trim`. The refusal of the last trimmed entry reads its fingerprint from the stored batch, so a reader whose position is at the trim offset resumes.
  An archive serves trimmed entries anyway, and `checkpoints` refuses DeleteRecords, so both are unchanged.
- **Rejected:** Splitting the batch. Batches are immutable and identical on all members. So its bytes stay on disk, and in the response to a read of its later entries, until it is trimmed whole.
- **Tests:** `TrimScenarioTest.servesNoEntryBelowATrimOffsetInsideABatch` failed for all 10 seeds without the fix. `KafkaAdminIT.deletesRecordsInsideABatchThatWasJustProduced` checks the Java client.
