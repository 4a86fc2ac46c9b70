# One flipped bit in an outbox's WAL lost the later events

- **Id:** known-5
- **Found by:** A model tester of 1.2.0.
- **Symptom:** 9 of 200 confirmed events arrived, without an error.
- **Cause:** SQLite takes the first damaged frame of a WAL for its end.
- **Fix:** The outbox uses a rollback journal, so a confirmed event is in the database file, where its checksum covers it. The alternative, the last confirmed id in a second file, needs one more sync too, and only reports the loss. SQLite converts the WAL of 1.2.0 at the first open.
- **Test:** `test_reports_a_corrupt_event_of_a_killed_device`, and `test_opens_the_files_of_a_killed_device_of_release_1_2`.
- **Rerun:** `python_outbox_wal.py` holds.
- **Cost:** A commit has four syncs instead of one. On a virtual disk of a loaded machine, in three alternating runs, one event of 1 KB took 0.96 to 0.98 ms instead of 0.35 to 0.51, and 1,000 in one call 24 to 27 ms instead of 18 to 27.
