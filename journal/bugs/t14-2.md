# t14-2: one unavailable log stops keyed HTTP appends to the others

- **Found by:** A model tester, on real processes.
- **Symptom:** 69 of 70 keyed appends of 100 kB to a healthy log failed.
- **Cause:** All keyed appends of a topic had one share of the `BodyBudget`.
- **Fix:** `DestinationNames` maps the parameter `key` to its log. A share for each key would let one log take the whole budget.
- **Test:** `HttpIsolationIT`. Seen to fail without the fix.
- **Rerun:** The script passes: 0 of 68 failed.
- **Cost:** One task on the native client's thread for each keyed append. Batches whose lines name their own logs or keys still have one share for each topic.
