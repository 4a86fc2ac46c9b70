# t32-1: copies of undeliverable events kept a disk queue full

- **Found by:** A model tester, on real processes.
- **Symptom:** A queue filled 8 MiB with events of 1 kB, a fifth of them undeliverable. After the others were acknowledged, 7.1 MB stayed, and `enqueueEvent` and `resendEvent` failed.
- **Cause:** Copies of 8 KiB each took the reserve that compaction needs.
- **Fix:** A copy gets no reserved space, and that of a small event leaves 1 MiB free. A resend may use the reserve.
- **Test:** `FullDiskTest.keepsReserveAndOneSegmentFreeOfUndeliverableCopies` and `resendsIntoTheReserve`. Seen to fail without the fix.
- **Rerun:** The script passes with 20%, 50% and 100% undeliverable events, and each is resent and stored.
- **Cost:** With less than 1 MiB free, an undeliverable event stays in its segment, and `waitUntilSent` throws until it is copied or resent.
- **Also fixed:** A compaction between a resend's mark and its count could subtract the event's bytes twice. Both are now one locked step. The tester found this by reading; it was not reproduced, and has no test.
