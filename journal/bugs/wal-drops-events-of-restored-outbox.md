# A WAL of 1.2.0 dropped the events of a restored outbox of that release (partly open)
- **Id:** outbox-wal-of-1.2.0
- **Found by:** A model developer, as the limit of [an earlier fix](outbox-foreign-journal.md).
- **Symptom:** A small backup with lower ids was replaced by the WAL's content, without an error.
- **Cause:** Files of 1.2.0 have no identity, and that result equals one in which the events were sent.
- **Fix:** Events that the WAL removes are kept if they are above every id of the file that the WAL mentions. A new file then gets them and the WAL's events. They are marked, so that `REQUEST_EXPIRED` counts as their acknowledgement; that answers the earlier objection to a union.
- **Test:** `test_keeps_the_events_of_a_backup_that_a_foreign_wal_does_not_contradict` and `test_reports_no_recovered_event_that_was_sent_and_trimmed`, both seen to fail without the fix.
- **Cost:** The first open after a killed process of 1.2.0 can repeat about one batch, which the log recognizes. That needs space for a copy of the events in the WAL.

## The fix listed a resent event again
- **Id:** tclients-3
- **Found by:** A model tester, with Debian's SQLite, which zeroes deleted rows.
- **Symptom:** 1.2.0 resent an undeliverable event and was killed. The upgraded outbox listed it again, and its resend was a duplicate.
- **Cause:** The file's own WAL did not mention the deleted row, and a resend has a new id.
- **Fix:** A resend deletes one row, so an own WAL mentions the other rows of that page. Undeliverable events are kept only if a page contradicts that. A WAL that continues the file's ids is its own.
- **Rejected:** Searching the WAL for the same payload. A resend can change the event, and a discard leaves none.
- **Test:** `test_lists_no_event_again_that_the_own_wal_has_resent`, seen to fail without the fix. The tester's script passes.
- **Open:** A backup in which each undeliverable event is alone on its page equals that case, so a foreign WAL drops those events. The backup still has them. `test_keeps_the_only_event_of_a_backup_if_it_is_undeliverable` is the expected failure.
