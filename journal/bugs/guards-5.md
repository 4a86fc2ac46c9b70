# guards-5

Found by a model tester. Subscriptions were limited only for each log, and exhausted the heap.

**Fix:** A limit for the node, and half of it for a connection.

**Test:** `SubscriptionLimitTest`. No test was run without the fix. The reproduction script passed in one run on real processes.
