# t27-4: a session below 2 s ends while an offset is verified

- **Found by:** A model tester, on real processes.
- **Symptom:** With `session.timeout.ms=1500` and one unreadable log, starting members of three clients read nothing. With 6,000 they read the other logs.
- **Cause:** SyncGroup, OffsetFetch and OffsetCommit waited 2 s for that log, and heartbeats wait behind them.
- **Fix:** The wait is at most a third of the group's shortest session. Suspending the session during SyncGroup was tried first, and Java 2.7.2 still got no assignment.
- **Test:** The three tests of `KafkaGroupIT` that end with `WithASessionBelowTheVerificationTimeout`. Seen to fail without the fix.
- **Rerun:** The script passes: all three clients read within 3 s.
- **Cost:** A group with a session below 6 s treats a slow log as unreadable sooner.
