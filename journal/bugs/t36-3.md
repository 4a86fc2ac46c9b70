# t36-3: With a slow controller leader, no node reports a topic as absent

- **Found by:** a model tester, beside [t29-6](t29-6.md).
- **Symptom:** With syncs of 1.5 s on the leader, a request for an absent topic gets `UNAVAILABLE` until its timeout.
- **Cause:** `TableBarrier` waits 1 s for a confirmed poll.
- **Not tried:** A longer wait. It also delays refusals at the start of a controller outage, and there was no time to test that with the gateways.
- **Test:** `ControlPlaneScenarioTest.reportsAbsentTopicWhileConfirmationsAreSlow` is expected to fail.

## Closed in 1.2.0

- **Fix:** The wait is 1 s plus twice the delay of the last confirmation, and ends with the majority contact. With fast controllers, a refusal at the start of an outage is about as early as before.
- **Test:** The same test, on ten seeds.
