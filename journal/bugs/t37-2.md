# t37-2: Resent events that are refused again keep a disk queue full (open)

- **Found by:** a model tester, on real processes, in the fix of [t32-1](t32-1.md).
- **Symptom:** A queue filled its disk while one log was unavailable. Most, but not all, undeliverable events were resent and refused again. After the log returned, 8.2 MB stayed for 1.5 MB of pending events, and `enqueueEvent` and `resendEvent` failed with ENOSPC through three reopens. Nothing was lost. The queue recovered if none or all were resent.
- **Cause:** `QueueReserve.runResend` lets resends take the whole shared reserve. A segment that still holds an undeliverable event is freed only by a rewrite, which needs that reserve.
- **Not tried:** Any fix, such as keeping part of the reserve for rewrites. It was found too late for a tested fix.
- **Test:** `FullDiskTest.keepsSpaceForSegmentRewriteAfterResends` is expected to fail. It runs `QueueReserve` on a simulated disk, not a whole queue.
