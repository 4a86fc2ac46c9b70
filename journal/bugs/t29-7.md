# t29-7: After a stall of all controllers' disks, the election waited 13 s (open)

- **Found by:** a model tester, in the second fix of [t6-4](t6-4.md).
- **Symptom:** For 9 s, all controllers' syncs took 3 s. The first append succeeded 13 s after the disks were fast again.
- **Cause:** `AdaptiveTimeouts` follows the last write of the term, which only the next election repeats.
- **Not tried:** Without a leader a controller syncs nothing, so it would need probing writes to notice the recovery. A lower cap or an
  earlier expiry would bring back the elections that time out on slow disks, which cost more.
- **Test:** `RpcFilterTest.shortensElectionTimeoutOnceDiskIsFastAgain` is expected to fail.
