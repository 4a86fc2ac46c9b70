# kafka-reader-after-restore: a Kafka consumer processed a lost and repeated event twice

- **Found by:** a model developer, by reading.
- **Symptom:** `BillingGroupMember` bills an event, a restore loses it, and its device sends it again. The new entry has another offset, and is billed too.
- **Cause:** Only the reader knows that it has processed the lost entry, and a fetched record had no client id or request id.
- **Fix:** A consumer gets them in the header `chainlog-request`, and `BillingGroupMember` stores that with the charge, as `BillingReader` does. `../kafka-request-ids.md` has the options.
- **Test:** `BillingReaderTest.billsALostAndRepeatedRequestOnceWithoutAHeader`, which was an expected failure with 2 charges. A re-created topic replaces the restore in it: both lose entries and ids, and continue after a gap.
