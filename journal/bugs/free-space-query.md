# free-space-query: a failing query of the free space led to `DISK_FULL`

- **Found by:** A model tester, as a lead. A model developer reproduced it on real processes.
- **Symptom:** While `statvfs` failed, a node with 76 MiB above its reserve refused appends after about 90 MB, although they were trimmed.
- **Cause:** A failed query kept the estimate, which subtracts writes and ignores deletions.
- **Fix:** It returns to the last measurement.
- **Test:** `DiskSpaceTest.reportsNoFullDiskWhileTheFreeSpaceQueryFails`. Seen to fail without the fix.
- **Rerun:** All 150 MB are acknowledged.
- **Cost:** While the query fails, only a failed write reveals a full disk.
