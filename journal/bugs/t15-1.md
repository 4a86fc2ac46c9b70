# t15-1: one node with outdated keys moved healthy heads

- **Found by:** A model tester, on real processes. The fix of secure-6 caused it.
- **Symptom:** The head moved every 5.5 s, also onto the outdated node, and valid clients stalled for 16 of 45 s.
- **Cause:** A client reported a head that rejected its credential even if only one member accepted it.
- **Fix:** It reports nothing while more members reject than accept it. A node outside the chain breaks a tie.
- **Test:** `RejectedCredentialTest.reportsNoHeadIfOnlyAMinorityAcceptsTheCredential`. Seen to fail without the fix.
- **Rerun:** The head did not circulate in two runs. One passed. In the other, balancing made the outdated node head once, and it handed back after 3.1 s.
- **Cost:** A valid credential that most members reject moves no head. A cluster of two nodes has no tie-breaker.
