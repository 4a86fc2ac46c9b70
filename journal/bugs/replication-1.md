# replication-1

Found by a model tester. Each small unsent frame kept 32 KiB, so a slow link exhausted direct memory.

**Fix:** Buffers behind a backlog shrink to their content, at the cost of a copy.

**Test:** `OutboundLinkTest`. No test was run without the fix. The reproduction script passed in one run on real processes.
