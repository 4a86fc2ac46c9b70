# One waiting log or two stalled clients blocked all HTTP appends

Found by a model tester.

- **Cause:** all bodies shared one queue, and held their memory until the response was written.
- **Fix:** `BodyBudget` gives a log at most half of the free memory, which is released before the write. A wait ends with 503 after 10 s. Requests without `log` share their topic's part, so they can still delay each other above 1/1,024 of the budget, and [t8-2](t8-2.md) covers several waiting logs.
- **Cost:** Waiting appends can get 503.
- **Test:** `BodyBudgetTest`, of a new class, so it was not run without the fix. Both scripts pass, with at most 0.04 s for the other append.
