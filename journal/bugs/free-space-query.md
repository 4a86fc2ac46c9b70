# free-space-query: a failing query of the free space led to `DISK_FULL` (also t25-5)

- **Found by:** A model tester, as a lead. A model developer reproduced it on real processes.
- **Symptom:** While `statvfs` failed, a node refused appends although they had been trimmed. With small batches it first wrote into its reserve.
- **Cause:** A failed query kept the estimate, which subtracted only batches and ignored deletions.
- **Failed attempt:** Returning to the last measurement counted no writes, so appends used up the reserve (t25-5). It was undone.
- **Fix:** `SpaceEstimatingDirectory` tracks every change of a file's size, and applies those since the last successful query. A write that finds no space sets the estimate to 0, so appends stop before they use up `space-reserve`.
- **Test:** The five `...WhileTheFreeSpaceQueryFails` tests of `DiskSpaceTest`. Four were seen to fail without the fix, and `countsAppendedBytes...` with the failed attempt.
- **Rerun:** With the query failing, a node was filled and trimmed twice. It refused appends with 992 and 999 MiB free, and resumed after each trim. Before the fix it did not resume within 60 s. On a disk that another program had filled, it refused appends and resumed once the faults had ended.
- **Cost:** A map update for each write, and a size query for each resize and deletion. Not measured.
- **Limits:** Only the query shows space that another program frees, or that a hard link keeps. A start needs one successful query, as before.
