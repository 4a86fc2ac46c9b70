# order-after-blocked-loop: An append passed a refused repeat after a blocked event loop (fixed)

- **Found by:** the audit of P7, in about 1 of 30 runs with `appendTimeout` at 300 ms.
- **Symptom:** The loop was blocked, and `EventLoopWatchdog` refused append A, which had no automatic id yet. The application submitted B. After the block, B was refused, but C, submitted before B's callback had returned, was acknowledged.
- **Cause:** A failed once more in its stream, and ended B as its successor. The application had seen A's result before it submitted B, so B's refusal was a new failure to it. But only A had a `StreamFailure`, and its detached callback returned at once, so that C counted as submitted after the failure.
- **Fix:** The first append that a detached failure ends, and that is not detached itself, gets its own `StreamFailure`. That applies to all three paths: a stream's suffix, the queue of an unresolved topic, and an append that reaches the core after the failure.
- **Rejected:** Letting a detached failure end nothing. B may have been submitted just before the watchdog ran A's callback, and must then not pass A. The client does not record which came first, so B is the next failure in both cases.
- **Rejected:** A failure for every successor. An application ignores the results of successors, so such a failure would end its repeats unnoticed.
- **Tests:** `BlockedCallbackTest.letsNoAppendPassTheRefusedRepeatOfAWithdrawnAppend` uses the real watchdog, and `DetachedFailureOrderTest` covers the three paths. Without the fix, C is acknowledged in all five cases. The simulator has no watchdog.
