# frozen-core-thread (open): a node whose core thread alone stops counts as busy

- **Found by:** a model developer, by reading.
- **Symptom:** Its logs wait about 1 s, until the controllers remove the likeliest cause of a stall.
- **Cause:** Its echo thread still answers.
- **Tried and dropped:** The echo thread answered only if the core thread's iteration count or processor time had grown within 100 ms. A healthy core thread that waits for a processor gains neither:
  one was [measured](../node-threads.md) in a run queue for 320 of 400 ms. Its removal would add a copy to an overload, which is what echoes prevent. The patch was reviewed, and not run on real processes.
- **Not built:** Asking `/proc` whether the thread is runnable. That is safe, but a thread on a stolen virtual processor is runnable too, and the core thread makes no blocking call.
- **Test:** `DetectionScenarioTest.removesMemberWhoseCoreThreadIsFrozen` is expected to fail.
