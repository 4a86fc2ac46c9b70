# review-3

Found by a model tester. Each client loop kept 48 MiB of unread responses, which exhausted direct memory.

**Fix:** The loops share a limit.

**Test:** `ClientLoopTest`. No test was run without the fix. The reproduction script passed in one run on real processes.
