# After a backfill, a read of a time range had none of its records

- **Id:** reports-3
- **Found by:** A model tester of 1.2.0.
- **Symptom:** Each later time gave the same offset, so a range of 3,600 records was empty.
- **Cause:** The scan ended after 16 reads, and returned its offset as if it matched. That is safe only for the start of a range.
- **Fix:** A search returns a match or none. After 20 s it fails with a retriable error, and the retry continues where it stopped. It also stops when its connection closes.
- **Test:** `KafkaReadIT.findsEachTimeOfABackfill`. No test reaches the 20 s. `startsTheScanOfABackfillNearItsMatch` is expected to fail (`long-time-search`).
- **Rerun:** `time_range_read_after_backfill.py` holds.
- **Cost:** A search reads the backfill up to its match, which for terabytes exceeds the timeout of any client. An index of the highest producer timestamp would avoid that, and needs a format.
