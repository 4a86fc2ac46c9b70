# cached-overload: group listings fail for 30 s after a node's overload

- **Found by:** A model tester, as a lead. A model developer reproduced it against a mock server, not on real processes.
- **Symptom:** After one scan of `checkpoints` had timed out with `OVERLOADED`, the next listing failed without a query.
- **Cause:** The cache of group-offsets-scan took that code for its own memory limit.
- **Fix:** `RegisterScan` says whether it has exceeded the limit, and only that failure is cached.
- **Test:** `GroupScannerTest.scansAgainAfterANodeWasOverloaded`. Seen to fail without the fix.
- **Cost:** None known.
