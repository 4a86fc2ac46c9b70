# One client's own backlog moves healthy heads (open)

- **Found by:** a model tester.
- **Symptom:** A client that sends a backlog to 64 idle logs over 1 Mbit/s causes 4 to 25 handovers. No append fails.
- **Cause:** A follower takes 500 ms of reports from one client, without any append to that log, for an unreachable head. It cannot tell them from the false reports of [secure-6](secure-6.md) either.
- **Tried:** The client spaced its reports 4 s apart while the same connection acknowledged earlier appends, and then while any connection had late acknowledgements. The script still showed 5 and 35 handovers, in one run each.
  The second run had 245 resends, so I suspect that packet loss stalls whole connections until they are replaced; I did not trace that.
  Without any report in that state, a client on a slow link would never move an idle head that it really cannot reach, which is worse.
- **Test:** `ClientQueueScenarioTest`, marked as an expected failure. The simulator loses no packets, so it shows the reports and not the handovers.
