# guards-3: Status requests exhausted the controller's heap

- **Found by:** a model tester.
- **Symptom:** 180 requests in flight stalled or ended a controller with 1,024 logs.
- **Cause:** Each request built and encoded its own status, without a limit.
- **Fix:** `StatusQueue` builds one at a time, equal requests share the next one, and over 16 different waiting requests get
  `UNAVAILABLE`. A response is copied to a connection only while that is writable.
- **Test:** `StatusQueueTest` covers the new class, and cannot run on the former code.
- **Rerun:** Its script passed in one run, with 16,438 statuses and no stall.
- **Cost:** A request can wait for up to 16 other builds.
