# review-6

Found by a model tester. A failed server blocked on standard error and never exited.

**Fix:** The last write has a timeout of 1 s.

**Test:** `ServerProcessTest`. No test was run without the fix. The reproduction script passed in one run on real processes.
