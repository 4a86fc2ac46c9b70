# Page readers on one link evicted each other

Found by a model tester.

- **Cause:** the connection that was unwritable longest was closed, although it read.
- **Fix:** new reads wait, and only connections without progress for 4 s are closed. Stalled readers that fill the budget delay large reads for that time.
- **Test:** `OutputBudgetTest`, of a new class. The script passes with 384 pages and none cut off.
- **Cost:** Requests past the limit wait or are refused. Speed was not measured.
