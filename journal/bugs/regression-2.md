# regression-2

Found by a model tester. On a small heap the decoder refused a large retry without a lookup.

**Fix:** Every append within the protocol's limit reaches the head.

**Test:** None. No test was run without the fix. The reproduction script passed in one run on real processes.
