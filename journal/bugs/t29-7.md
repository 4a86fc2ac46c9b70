# t29-7: After a stall of all controllers' disks, the election waited 13 s

- **Found by:** a model tester, in the second fix of [t6-4](slow-controller-disks.md).
- **Symptom:** For 9 s, all controllers' syncs took 3 s. The first append succeeded 13 s after the disks were fast again.
- **Cause:** `AdaptiveTimeouts` follows the last write of the term, which only the next election repeats.
- **Rejected:** A lower cap or an earlier expiry would bring back the elections that time out on slow disks, which cost more. A probe that rewrites the term
  would hold the lock for which a vote waits.
- **Fix:** While it has no leader and its timeout is extended, a controller syncs a file of its own every second (`DiskProbe`). A fast probe ends the extension and
  restarts the election timer.
- **Test:** `RpcFilterTest.shortensElectionTimeoutOnceDiskIsFastAgain`. It expected an append to end the extension, which needs a leader, and now calls the probe.
  `DiskProbeTest` runs the probe through a controller's own monitor thread, and times out without its call in `PeerMonitor`.
  The tester's script with real slow syncs was not run again.
