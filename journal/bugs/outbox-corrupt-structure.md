# One flipped bit in an outbox's B-tree stopped all later events

- **Id:** clients-7
- **Found by:** A model tester of 1.2.0.
- **Symptom:** 433 of 1,000 intact events were sent, and no later one. Nothing was listed.
- **Cause:** Only a wrong checksum was handled. SQLite's own error was retried for ever.
- **Fix:** After such an error, or a failed integrity check at the open, the store copies what scans from both ends and lookups of the indexed ids can read to a new file. The other events are listed as undeliverable, and the old file is kept. A corrupt root page of the table loses all events in this way, and a corrupt first page prevents opening.
- **Test:** `EventStoreTest.test_sends_or_lists_each_event_whichever_page_is_zeroed` and `test_repairs_a_file_that_becomes_corrupt_while_it_is_open`.
- **Cost:** An integrity check at each open. A repair needs space for a copy.

## The first fix lost events

A model tester found three losses in it. SQLite reports EIO as corruption, so 3 s of failed reads replaced an intact file with its cached pages. A `MemoryError` counted as corruption too. And with an index page and a table page both zeroed, nothing was listed.
A repair now needs plain reads of the whole file before and after it, a failed integrity check on a new connection, and two equal salvages. A sector that stays unreadable therefore raises, and is not repaired. If neither the table nor the index can be read to its end, the request id 0 is listed for the events without a name.
The tests are `test_keeps_an_intact_file_through_failures_that_resemble_corruption` and `test_reports_the_events_that_two_zeroed_pages_hide`.
A repair without free space also prevented opening. The outbox now opens, sends what it can read, and repeats the repair at the next error or before it reports that nothing is pending (`test_sends_readable_events_while_a_repair_has_no_space`).
