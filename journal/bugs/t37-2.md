# t37-2: Resent events that were refused again kept a disk queue full

- **Found by:** a model tester, on real processes, in the fix of [t32-1](t32-1.md).
- **Symptom:** A queue filled its disk while one log was unavailable. Most, but not all, undeliverable events were resent and refused again. After the log returned, `enqueueEvent` and `resendEvent` failed with ENOSPC through every reopen. Nothing was lost.
- **Cause:** Resends could take the whole shared reserve. A segment that still holds an undeliverable event is freed only by a rewrite, which needs that reserve.
- **Fix:** Rewrites have a reserve of their own. While space is needed, any segment is rewritten once half a segment can be freed in total. Keeping half of the shared reserve instead would have left resends too little to finish half of any segment.
- **Test:** `FullDiskTest.keepsSpaceForSegmentRewriteAfterResends`, which failed before. Its simulated disks grew by the new reserve.
- **Rerun:** On a tmpfs of 10 MiB with a fifth of the events undeliverable and 90% of those resent, 0 of 300 new events were accepted before, and 300 of 300 after. The same with 50% and 100%.
- **Cost:** 1 MiB more for each queue.
