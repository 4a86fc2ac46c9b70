# guards-1

Found by a model tester. A negative id reached the client cache, and the core thread looped for ever.

**Fix:** `RequestRules` and `AppendPipeline` refuse it with `INVALID_ARGUMENT`.

**Test:** `ClientPortTest.refusesIdsOutsideTheirRange`. No test was run without the fix. The reproduction script passed in one run on real processes.
