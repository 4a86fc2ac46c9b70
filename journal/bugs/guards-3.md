# guards-3: Status requests exhausted the controller's heap

- **Found by:** a model tester.
- **Symptom:** 180 requests in flight stalled or ended a controller with 1,024 logs.
- **Cause:** Each request built and encoded its own status, without a limit.
- **Fix:** `StatusQueue` builds one at a time, equal requests share the next one, and over 16 different waiting requests get
  `UNAVAILABLE`. A response is copied to a connection only while that is writable.
- **Test:** `AdminDispatcherTest.refusesStatusRequestsBeyondLimitWhileCoreIsBusy` failed when requests bypassed the queue.
  `StatusQueueTest` covers the sharing, and passed then. The wait for a writable connection has no test.
- **Rerun:** Its script passed in one run, with 16,438 statuses and no stall.
- **Cost:** A request can wait for up to 16 other builds.
