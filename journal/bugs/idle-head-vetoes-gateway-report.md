# One slow retry kept an unreached head in its role (`slow-recovery-of-gateway-link`)

- **Found by:** the simulator, in seeds 131004306 and 131017396 of commit 3be0568e.
- **Symptom:** A gateway lost its link to a head, and its clients waited for over 5 s. The follower reported the head as unreachable the whole time.
- **Cause:** The head's last answer was a direct client's retry, which had waited for a lookup on disk. It then reports a backlog until its next commit, or until that client's reports have expired.
  The controller lets a backlog veto every report. No commit could come, because all new appends were at the gateway. The first guess, a gap in the gateway's own rules, was wrong.
- **Fix:** The veto does not apply to a head that is idle and that a gateway does not reach. That needs cluster version 5, in which gateways name such nodes.
- **Test:** `GatewayLinkScenarioTest.movesAnUnreachedHeadWhoseLastAnswerWasASlowRetry`.
