# kafka-reader-after-restore (open): a Kafka consumer processes a lost and repeated event twice

- **Found by:** a model developer, by reading.
- **Symptom:** `BillingGroupMember` bills an event, a restore loses it, and its device sends it again. The new entry has another offset, and is billed too.
- **Cause:** Only the reader knows that it has processed the lost entry, and a fetched record has no client id or request id.
- **Proof that the consumer alone cannot fix it:** A repeated event and a second event with the same key and payload give the same record. Dropping equal payloads would lose a real charge.
- **Fix, not built:** A topic setting that adds client id and request id to each fetched record as headers. As a default, it would change the headers that existing consumers get.
  It does not help a Kafka producer, which has a new producer id after its restart.
- **Partial fix:** `BillingGroupMember` identifies an event by its header `event-id`, if the sender sets one. `BillingReaderTest.billsALostAndRepeatedEventOnceByItsHeader` had 3 charges instead of 2 before.
  A re-created topic replaces the restore in that test: both lose entries and ids, and continue after a gap.
- **Test:** `BillingReaderTest.billsALostAndRepeatedRequestOnceWithoutAHeader` is expected to fail.
