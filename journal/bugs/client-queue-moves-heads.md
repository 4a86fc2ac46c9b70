# One client's own backlog moves healthy heads

- **Found by:** a model tester.
- **Symptom:** A client that sends a backlog to 64 idle logs over 1 Mbit/s causes 4 to 25 handovers. No append fails.
- **Cause:** A follower took 500 ms of reports from one client, without any append to that log, for an unreachable head.
- **Tried:** Spacing the reports 4 s apart left 5 and 35 handovers. A report counts for 2 s plus its wait, so those probably still formed a series.
- **Fix:** The client [flags a wait that its other appends share](../late-client-reports.md), and such a report is no evidence of an unreachable head. The tester's script then showed no handover with five clients.
- **Test:** `ClientQueueScenarioTest`. It shows the reports, and not the handovers.
