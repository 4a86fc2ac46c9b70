# t6-4: With slow syncs, no leader was elected after a crash

- **Found by:** a model tester.
- **Symptom:** With 200 ms for each sync, no append was acknowledged for 51 s and 30 terms. One follower with 400 ms had the same
  effect.
- **Cause:** Followers campaigned after 500 ms against a leader that still waited for its first commits. Each thread that waited
  for a vote synced the directory again. The first elections after a start had 300 to 600 ms, and a first commit had 2 s.
- **Fix:** A follower takes over only after it has applied a command of the term. Threads share one sync of a vote. The short
  timeout ends with the first request for votes, the longest timeout is 2 s instead of 1.5 s, and `CommitWatchdog` doubles its
  timeout until a commit.
- **Test:** `ControllerCoreTest.campaignsAgainstSilentLeaderOnlyAfterItsFirstCommand`, `CommitWatchdogTest`,
  `RpcFilterTest.syncsVoteOnceForAllThreadsThatWaitForIt` and `usesFullTimeoutAfterFirstElectionRound` failed without the fix.
  Only the script covers the timeout of 2 s.
- **Rerun:** Its script passed in one run each: the outage was 0.3 s with syncs of 200 ms, 5.7 s with 600 ms, and 0.9 s with one
  follower at 400 ms. It failed with 800 ms, where the outage was 36 s; with the timeout of 1.5 s no leader was elected there. A
  vote needs two syncs in one request of 2 s, so no election can end from 1 s on.
- **Cost:** An election that `LeaderWatch` does not start comes after 1 to 2 s instead of 1 to 1.5 s. A leader that commits
  nothing in repeated terms stays for up to 16 s.
- **Second fix:** `AdaptiveTimeouts` raises the shortest election timeout to four times the last write of the term, up to 12 s and for
  one minute. `CommitWatchdog` gets the same extension, and a candidate repeats failed requests for votes during it. Nothing changes
  below 250 ms for a write. Ratis has no hook, so this replaces a final field; if a JDK refuses that, the controller warns and keeps
  the fixed timeouts. `RpcFilterTest.extendsElectionAfterSlowTermWrite` failed without it. In one run each of a new script, the first
  append after the crash took 11 s instead of 24 s with syncs of 800 ms, and 36 s with 1.5 s, where none had succeeded in 65 s.
- **Second cost (t29-7):** A model tester measured that appends resume 13 s after a stall of all controllers' disks has ended, because only the next write of the term shortens the timeout.
- **Open:** A controller learns the duration only from its own finished write, so the first rounds can still time out.
  `completesElectionWhoseSyncsExceedRequestTimeout` is expected to fail.
- **Tried without a gain:** Followers also recorded the duration of their appends, to know a slow disk before the election. With three replicas in one process, every `fsync` delayed
  and the leader isolated, the next one was elected in the first term with and without it: after 5.7 s with syncs of 800 ms (two runs each), and 10.7 s with 1.5 s (one each).
  That is seven syncs in sequence. So disks that are steadily slow cost no extra rounds there, and what remains is a sync that is far slower than the candidate's own write of the term.
  Ratis draws a round's timeout at its start and raises the term after it, so a fix must replace its election loop.
