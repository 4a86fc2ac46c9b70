# raft-term-write: A candidate and a request could write the term file at once

- **Found by:** a model, from the source of Ratis.
- **Symptom:** In a test, a request of a later term overwrote `raft-meta.tmp` while the write of an earlier term was in progress.
- **Cause:** `LeaderElection` of Ratis locks a wrapper instead of the server. By the source, no reply depends on the damaged
  write: a handler waits for the election thread and reads the term back, so the request fails or the controller stops.
- **Fix:** A request of a later term waits for the write of the current one. That narrows the race from a sync to the time between
  this check and the lock of Ratis. Ratis has no hook that closes it: a handler joins the election thread, so a common lock would
  deadlock.
- **Test:** Both cases of `RpcFilterTest.writesLaterTermOnlyAfterWriteInProgress` failed without the fix.
- **Rerun:** There is no script; it was not reproduced with separate processes.
- **Cost:** Such a request waits for up to two more syncs.
