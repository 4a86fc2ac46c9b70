# A Python outbox lost events after a fork

- **Id:** assumptions-2
- **Found by:** A model tester of 1.2.0.
- **Symptom:** 20 of 30 confirmed events never arrived, and `wait_until_sent` succeeded.
- **Cause:** A child has no sender thread, repeats its parent's request ids, and writes through its parent's SQLite connection.
- **Fix:** Every call raises in another process, before it takes the lock, and `close` does nothing there. The child also leaks a reference to the connection: at an ordinary exit, SQLite would otherwise roll back a transaction that the parent had open at the fork.
- **Test:** `test_refuses_a_forked_child_and_keeps_the_events_of_its_parent`.
- **Rerun:** `outbox_loses_events_after_fork.py` holds.
- **Cost:** None.
