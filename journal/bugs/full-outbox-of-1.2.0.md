# full-outbox-of-1.2.0 (open): an outbox of 1.2.0 on a full disk does not open

- **Found by:** A model tester of the fixes for 1.3.0.
- **Symptom:** `Outbox()` raises `sqlite3.OperationalError`. Release 1.2.0 opened it, and repeated one batch for ever.
- **Cause:** Leaving WAL mode needs a checkpoint, which extends the database.
- **State:** Not tried, and no test. A few MiB of free space end it.
