# regression-3: reads stop after a restart on full disks

- **Found by:** A model tester, on real processes.
- **Symptom:** After a restart without a free byte, every read timed out.
- **Cause:** A store under 32 MiB had no reserve, so it could write neither its first checkpoint nor a marker.
- **Fix:** Every store reserves at least 16 MiB at its start. A first fix reserved at the next file check, up to 10 s after the
  first entry, and the script filled the disks before that.
- **Test:** `DiskSpaceTest.startsNewEpochIfDiskFillsBeforeFirstReserve`, which failed before the fix.
- **Rerun:** The script passes.
- **Cost:** 16 MiB of disk space for each node.
