# raft-12: A failed directory sync did not stop the controller

- **Found by:** a model tester.
- **Symptom:** After an EIO, a follower continued and later led.
- **Cause:** The exception went only to the sender of the request. New segments had no directory sync, and a failed snapshot write
  was only logged.
- **Fix:** `RaftSyncer` stops the controller and fails all later syncs. It syncs a changed directory before the log. A failed
  snapshot write stops the controller too, which has no test.
- **Test:** `RpcFilterTest.acknowledgesNothingAfterFailedDirectorySync` and `syncsNameOfNewSegmentBeforeAcknowledging` failed
  without the fix.
- **Rerun:** Its script passed in one run.
- **Cost:** One directory listing for each sync of the log, and one more sync for each new segment, so also in the first commit of
  a term. With slow disks that probably made t6-4 worse. A failed sync or snapshot write stops the controller.
