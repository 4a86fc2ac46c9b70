# `finalize-upgrade` succeeded just after a controller's rollback

- **Id:** leads-11 of 1.2.0. **Found by:** a model tester.
- **Symptom:** a follower was killed and started with the earlier release within 2 s before the request. The request succeeded, and that controller exited.
- **Cause:** the leader counts a follower as up for 2 s, with the version of its last status.
- **Fix:** the leader first queries every other controller, and discards the version of one that does not answer within 1.5 s.
- **Test:** `ControllerReplacementTest.discardsVersionOfStoppedFollowerBeforeFinalization`.
- **Cost:** one round of queries. Status lacks the version of a silent controller until it answers again.
