# A WAL of 1.2.0 dropped the events of a restored outbox of that release
- **Id:** outbox-wal-of-1.2.0
- **Found by:** A model developer, as the limit of [an earlier fix](outbox-foreign-journal.md).
- **Symptom:** A small backup with lower ids was replaced by the WAL's content, without an error.
- **Cause:** Files of 1.2.0 have no identity, and that result equals one in which the events were sent.
- **Fix:** Events that the WAL removes are kept if they are above every id of the file that the WAL mentions. A new file then gets them and the WAL's events. They are marked, so that `REQUEST_EXPIRED` counts as their acknowledgement; that answers the earlier objection to a union.
- **Test:** `test_keeps_the_events_of_a_backup_that_a_foreign_wal_does_not_contradict` and `test_reports_no_recovered_event_that_was_sent_and_trimmed`, both seen to fail without the fix.
- **Cost:** The first open after a killed process of 1.2.0 can repeat about one batch, which the log recognizes. An undeliverable event that it had just resent or discarded can be listed again, with a message that says so.
