# K7

Found by a model tester. Reads below the commit offset skipped the barrier, so a removed node served a lost range.

**Fix:** Every read and start of a subscription passes it. Reads of old entries cost a round and need every member. A running subscription can still send the range until a heartbeat fails.

**Test:** `DataLossScenarioTest`. No test was run without the fix. The reproduction script passed in one run on real processes.
