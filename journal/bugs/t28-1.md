# t28-1: a disk queue listed a resent event again after its listener closed it

- **Found by:** A model tester, on real processes.
- **Symptom:** A listener resent a refused event and closed the queue. After reopening, the event was stored, and listed as undeliverable again.
- **Cause:** A refusal is marked as saved after the listener (t25-3), when the journal was closed.
- **Fix:** A close on the queue's thread writes that mark first.
- **Test:** `DiskQueueTest.listsNoEventAgainThatTheListenerResentBeforeClosing`. Seen to fail without the fix.
- **Rerun:** The script passes.
- **Cost:** None. A crash inside the listener still lists the event again, and a second resend stores no duplicate.
