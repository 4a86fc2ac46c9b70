# One flipped bit in an outbox's B-tree stops all later events (open)

- **Id:** clients-7
- **Found by:** A model tester of 1.2.0.
- **Symptom:** 433 of 1,000 intact events were sent, and no later one. Nothing was listed.
- **Cause:** Only a wrong checksum is handled. SQLite's own error is retried for ever.
- **Test:** `test_sends_the_events_behind_a_zeroed_page` is an expected failure.

## An automatic repair, which was removed

Commit e849c9a3 copied what scans from both ends and lookups of the indexed ids could read to a new file, and listed the other events as undeliverable. A model tester found four regressions:

- SQLite reports EIO as corruption, so 3 s of failed reads replaced an intact file with its cached pages, without an error.
- A real `MemoryError` counted as a corrupt length.
- With an index page and a table page both zeroed, the lost events were not listed.
- Without space for a copy, the outbox did not open.

Commits ec58d260 and 9e0a9d72 passed those scripts. They required plain reads of the whole file, a failed integrity check on a new connection, and two equal salvages, and they deferred a repair without space.
Then 8 of 43 outboxes with one overwritten sector never finished: a corrupt length does raise `MemoryError`, and two salvages of one file can differ.
The repair was removed, because a hang keeps the events and a wrong repair loses them. Not tried: comparing only the intact rows of two salvages, and parsing the pages without SQLite.
