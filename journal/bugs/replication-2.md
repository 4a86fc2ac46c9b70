# replication-2

Found by a model tester. The queue for a hung process stopped replication to its replacement.

**Fix:** Writability is tested by identity, and a handshake times out after 5 s.

**Test:** `OutboundLinkTest`, for the timeout only. No test was run without the fix. The reproduction script passed in one run on real processes.
