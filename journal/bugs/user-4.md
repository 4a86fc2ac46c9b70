# Parallel HTTP readers exhausted the heap

Found by a model tester.

- **Cause:** each read kept its batches on the heap while it checked its position and waited for the HTTP thread.
- **Fix:** entries are encoded on arrival and charged to `OutputBudget`. Without space they are dropped and read again; a page gets 503 after 10 s. Subscriptions get a part of the heap instead of 64 MiB.
- **Test:** `OutputBudgetTest`, of a new class, so it was not run without the fix. The script passes with 844 pages and one 503.
- **Cost:** Requests past the limit wait or are refused. Speed was not measured.
