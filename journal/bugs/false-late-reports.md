# One device's false reports moved a healthy, busy head (partly open)
- **Id:** secure-6, false-late-reports
- **Found by:** A model tester of 1.2.0.
- **Symptom:** Reports of a rejected credential moved a head 7 times in 40 s. By reading, ten connections of one device also counted as many late clients.
- **Cause:** A follower took the client's word, and counted connections.
- **Fix:** The follower asks the head about the token of the reporting connection (`RejectionVerifier`), with the question that gateways use. If the head accepts it, the client is told to reconnect, because it may have renewed its token since. The connections of a credential count once, unless it covers a prefix of client ids.
- **Rejected:** Letting the head report the credential ids that it has refused. Anyone can present a forged token with any id.
- **Test:** `FalseReportTest`, seen to fail without the fix. It replaces an expected failure in the simulator, which has no credentials.
- **Cost:** One connection to the head every 5 s while such reports arrive.
- **Open:** No node can verify that a client's own path to a head fails. So a false wait still moves a head that gets no append for 0.5 s, and the many connections of a credential for a prefix move each head once in its backoff. Without that rule, the only writer of a log would wait for ever behind a broken link. `DetectionScenarioTest.keepsIdleHeadIfAClientWithoutAppendsReportsAWait` is the expected failure.
