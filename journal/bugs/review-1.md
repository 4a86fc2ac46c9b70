# review-1

Found by a model tester. A query's unchecked client id overran the client cache, and ended each member.

**Fix:** `RequestRules` requires 1 to 255 bytes.

**Test:** `ClientPortTest.refusesIdsOutsideTheirRange`. No test was run without the fix. The reproduction script passed in one run on real processes.
