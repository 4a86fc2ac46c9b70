# t5-4: unread batch responses exhausted direct memory

- **Found by:** A model tester, on real processes.
- **Symptom:** About 100 clients that did not read a response of 2 MiB caused an `OutOfMemoryError`.
- **Cause:** A batch never asked for space, so no stalled client was closed.
- **Fix:** A large batch is refused before its submission while twice the limit is in use, which also closes stalled clients.
- **Test:** `SmallHeapIT.refusesHttpBatchesWhileEarlierResponsesAreUnread`. Without the fix the node exits.
- **Rerun:** The script passes.
- **Cost:** Such batches get 503 for about 4 s.
