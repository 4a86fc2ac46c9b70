# t27-4: a session below 2 s ends while an offset is verified (open)

- **Found by:** A model tester, on real processes.
- **Symptom:** With `session.timeout.ms=1500` and one unreadable log, starting members of three clients read nothing. With 6,000 they read the other logs.
- **Cause:** From reading: SyncGroup or OffsetFetch waits 2 s for that log, and heartbeats wait behind it. This is a case of kafka-6.
- **Not tried:** Limiting that wait to a part of the member's session timeout.
- **Test:** `KafkaGroupIT.readsOtherLogsWithASessionBelowTheVerificationTimeout`, an expected failure. It passes with a session of 6 s.
