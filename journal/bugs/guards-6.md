# guards-6

Found by a model tester. Starts with the ahead-of-time cache sometimes failed with `WrongMethodTypeException`.

**Fix:** The cache has no linked call sites. The cost in start time is not measured.

**Test:** None. No test was run without the fix. The reproduction script passed in one run on real processes.
