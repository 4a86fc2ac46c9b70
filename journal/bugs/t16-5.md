# t16-5: a tie about a credential moved healthy heads

- **Found by:** A model tester, on real processes, in the fix of t15-1.
- **Symptom:** With one node outdated and one stopped, the head moved every 5.5 s again.
- **Cause:** A client reported a rejection also if as many nodes rejected as accepted its credential.
- **Fix:** In a tie it reports only lateness, which moves no head that serves other clients.
- **Test:** `RejectedCredentialTest.reportsOnlyLatenessIfAStoppedMemberLeavesATie`. Seen to fail without the fix.
- **Rerun:** Its script passed in one run.
- **Cost:** In a tie, as in a cluster of two nodes, a busy head with outdated keys stays until its keys are replaced.
