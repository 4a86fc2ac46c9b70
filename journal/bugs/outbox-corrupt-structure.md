# One flipped bit in an outbox's B-tree stopped all later events

- **Id:** clients-7
- **Found by:** A model tester of 1.2.0.
- **Symptom:** 433 of 1,000 intact events were sent, and no later one. Nothing was listed.
- **Cause:** Only a wrong checksum was handled. SQLite's own error was retried for ever.
- **Fix:** After such an error, or a failed integrity check at the open, the store copies what scans from both ends and lookups of the indexed ids can read to a new file. The other events are listed as undeliverable, and the old file is kept. A corrupt root page of the table loses all events in this way, and a corrupt first page prevents opening.
- **Test:** `EventStoreTest.test_sends_or_lists_each_event_whichever_page_is_zeroed` and `test_repairs_a_file_that_becomes_corrupt_while_it_is_open`.
- **Cost:** An integrity check at each open. A repair needs space for a copy.
