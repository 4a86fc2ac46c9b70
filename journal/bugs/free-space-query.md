# free-space-query (open): a failing query of the free space leads to `DISK_FULL` (also t25-5)

- **Found by:** A model tester, as a lead. A model developer reproduced it on real processes.
- **Symptom:** While `statvfs` failed, a node with 76 MiB above its reserve refused appends after about 90 MB, although they were trimmed.
- **Cause:** A failed query kept the estimate, which subtracts writes and ignores deletions.
- **Failed attempt:** Returning to the last measurement passed that case. But a model tester showed that appends then used up the reserve, after which a trim freed nothing (t25-5). It was undone. An estimate from the sizes of the files was not run.
- **Test:** `DiskSpaceTest.reportsNoFullDiskWhileTheFreeSpaceQueryFails` and `keepsTheReserveWhileTheFreeSpaceQueryFails` are expected to fail. `countsAppendedBytesWhileTheFreeSpaceQueryFails` was seen to fail with the attempt.
- **Effect:** The refusal is retryable, and ends with the next successful query. The estimate also counts only batches, so in a unit test with batches of one 100-byte entry the store wrote into its reserve.
