# raft-term-write: A candidate and a request could write the term file at once

- **Found by:** a model, from the source of Ratis.
- **Symptom:** In a test, a request of a later term overwrote `raft-meta.tmp` while the write of an earlier term was in progress.
- **Cause:** `LeaderElection` of Ratis locks a wrapper instead of the server. By the source, no reply depends on the damaged
  write: a handler waits for the election thread and reads the term back, so the request fails or the controller stops.
- **Fix:** `OrderedTermWriter` serializes the writes, and drops one of an earlier term or one that would erase a vote. Its lock covers
  only the file, so it cannot deadlock with a handler that joins the election thread. It replaces a wait in the handlers, which had
  only narrowed the race.
- **Test:** `RpcFilterTest.serializesConcurrentTermWrites` and `keepsGrantedVoteAfterDelayedWriteOfCandidate` failed without the fix.
- **Rerun:** There is no script; it was not reproduced with separate processes.
- **Cost:** Ratis has no hook, so the writer is installed through two private fields. If a new version changes them, every start and
  test fails.
