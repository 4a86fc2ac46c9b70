# False and missing statements on the status page

Found by a model tester.

- **Cause:** the page took an unknown time or size for a stall or zero, ignored fences, merged failures, counted only the state `UP`, and used the browser's clock.
- **Fix:** each is corrected, and the page says what a missing majority means. A stop by SIGTERM is listed under other changes.
- **Test:** two new tests of `StatusPageTest`, in Chromium with a scripted status. The node count, the clock, repeated failures and the majority notice have none, but a second model tester could not break the page on a live cluster under faults. [status-sizes](status-sizes.md) and [cluster-start-address](cluster-start-address.md) have the other fixes.
- **Cost:** None known.
