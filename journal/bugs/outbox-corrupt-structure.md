# One flipped bit in an outbox's B-tree stopped all later events
- **Id:** clients-7, outbox-corrupt-structure
- **Found by:** A model tester of 1.2.0.
- **Symptom:** 433 of 1,000 intact events were sent, and no later one. Nothing was listed.
- **Cause:** Only a wrong checksum was handled. SQLite's own error was retried for ever.
- **Fix:** Each open checks the file's integrity, and an error that corruption can cause opens it again. A corrupt file is rebuilt from its pages without SQLite (`pages.py`, `salvage.py`), and is kept under another name. An event needs its checksum, and the table or the index as evidence that it was not deleted. The index names the lost events; if both trees are damaged, request id 0 stands for an unknown number.
- **Test:** `CorruptFileTest`, seen to fail without the fix. In 1,200 random corruptions of a file of 1,000 events, a quarter of them while it was open, no event was lost without a report. 15 runs reported an id that had no lost event, 2 sent an acknowledged event again, and 1 of an open file sent out of order or twice.
- **Cost:** The open reads the whole file, not only its leaf pages. A repair needs space for a copy; without it the outbox sends what it can read, and tries again each minute.
- **Limit:** A corrupt topic or client id cannot be told from another client's file, and raises `ValueError` (3 of those runs).
- **A tester's leads:** Invalid UTF-8 in a message passed the integrity check and made the list raise for ever, so text is now decoded leniently. A file that ends within its first page is rebuilt with an unknown loss. Each has a test in `CorruptFileTest`, seen to fail.

## An earlier repair through SQLite, which was removed
Commit e849c9a3 copied what scans from both ends and lookups of the indexed ids could read to a new file, and listed the other events as undeliverable. A model tester found four regressions:

- SQLite reports EIO as corruption, so 3 s of failed reads replaced an intact file with its cached pages, without an error.
- A real `MemoryError` counted as a corrupt length.
- With an index page and a table page both zeroed, the lost events were not listed.
- Without space for a copy, the outbox did not open.

Commits ec58d260 and 9e0a9d72 passed those scripts. They required plain reads of the whole file, a failed integrity check on a new connection, and two equal salvages, and they deferred a repair without space.
Then 8 of 43 outboxes with one overwritten sector never finished: a corrupt length does raise `MemoryError`, and two salvages of one file can differ.
The present repair avoids these by construction: a failed read is an `OSError` that ends it, the parser is deterministic, and the repair of an intact file loses nothing.
