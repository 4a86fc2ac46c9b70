# An outbox of 1.2.0 on a full disk did not open
- **Id:** full-outbox-of-1.2.0
- **Found by:** A model tester of the fixes for 1.3.0.
- **Symptom:** `Outbox()` raised `sqlite3.OperationalError`. Release 1.2.0 opened it, and repeated one batch for ever.
- **Cause:** Leaving WAL mode needs a checkpoint, which extends the database.
- **Fix:** The outbox then only reads the file, and keeps the last sent id in memory. It applies the WAL as soon as a write finds space, and otherwise replaces both files after their last event.
- **Rejected:** Compacting the WAL in place, most of whose frames are outdated. A crash would break its chain of checksums.
- **Test:** `test_sends_the_events_of_release_1_2_from_a_full_disk` and `test_applies_the_wal_of_release_1_2_once_the_disk_has_space`, both seen to fail without the fix.
- **Limit:** A restart in that state repeats the sent events, which the log recognizes. An undeliverable event still needs free space.
