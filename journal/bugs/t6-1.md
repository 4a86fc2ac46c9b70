# t6-1: A deposed leader's uncommitted entries prevented every commit

- **Found by:** a model tester.
- **Symptom:** Two of three controllers ran, and committed nothing in 26 terms and 60 s. One had about 30 uncommitted entries.
- **Cause:** Ratis searches for the common prefix one index per request, with 100 ms between requests. A leader without a commit
  steps down after 2 s, and the next term starts again. Replies to pipelined requests also restarted the search.
- **Fix:** A follower whose log does not end in the term of the leader's previous entry asks for everything after its commit index.
- **Test:** `RpcFilterTest.skipsUncommittedEntriesOfEarlierTermInOneStep` failed without the fix.
- **Rerun:** Its script passed in one run.
- **Cost:** A restarted follower that missed an election can get up to one snapshot interval of entries again, or a snapshot.
