# client-7: timeouts do not fire while a callback blocks (also client-8)

- **Found by:** A model tester, on real processes.
- **Symptom:** Queries and appends with timeouts of 2 s did not end in 20 s.
- **Cause:** The watchdog ignored a runnable thread, which one in a system call is. Lookups of other loops waited for the first
  loop without a timeout.
- **Fix:** The watchdog always probes, and counts its own checks so that a paused process is no block. `RouteCache` times out on
  its own loop.
- **Test:** `BlockedCallbackTest.failsQueryWhileItsLoopIsBlockedInASystemCall` and
  `failsLookupsOfOtherLoopsWhileTheFirstLoopIsBlocked`. Seen to fail without the fix.
- **Rerun:** The scripts that showed it pass on the fixed build.
- **Cost:** An idle loop wakes twice a second. Such a lookup ends 2 s after the request timeout.
