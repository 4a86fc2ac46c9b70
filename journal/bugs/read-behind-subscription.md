# read-behind-subscription: other responses extended a read's timeout

- **Found by:** A model, on real processes.
- **Symptom:** At 600 kbit/s, a read with a timeout of 10 s took 24.9 s behind a subscription's backlog, and up to 59.6 s in a reproduction.
- **Cause:** The fix of [slow-position-check](slow-position-check.md) counted the bytes of any response as progress.
- **Fix:** A connection reports the correlation id of a partial response, and only a read's own response extends its timeout. Behind a subscription, a query also asks another member. A read that times out behind an abandoned response closes the connection, or each retry would wait behind the previous one.
- **Test:** `SlowDownloadTest.timesOutReadBehindResponsesOfSubscription` and `readsFromAnotherMemberBehindResponsesOfSubscription`, seen to fail without the fix. `completesRetryOfReadThatTimedOutBehindAnotherRead` failed without the close.
- **Rerun:** With one member the read times out after 10.0 s. With three it succeeds within 0.8 s. A read of 1 MB still succeeds, in 14 s.
- **Cost:** A read that waits behind the client's other large reads now times out; see [t32-2](position-checks-on-slow-link.md). A response behind a subscription can be transferred twice.
