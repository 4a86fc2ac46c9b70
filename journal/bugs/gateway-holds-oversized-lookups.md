# A gateway held lookups with oversized client ids

- **Id:** A lead of the guards tester, reproduced in a unit test
- **Found by:** A model tester of 1.2.0.
- **Symptom:** While a node paused, a gateway could hold 200,000 lookups of 16 KiB each.
- **Cause:** Only the member checked the length of the client id.
- **Fix:** The gateway applies `RequestRules` first, so the limit of their count bounds their bytes.
- **Test:** `GatewayCoreTest.holdsNoLookupWithAnOversizedClientId`.
- **Cost:** None.
