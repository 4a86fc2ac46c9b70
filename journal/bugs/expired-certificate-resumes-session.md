# An expired certificate opened connections by resuming a TLS session

- **Id:** guards-12
- **Found by:** A model tester of 1.2.0.
- **Symptom:** An expired gateway certificate appended at a peer port. In a unit test, the TLS setup of the Raft port had the same fault.
- **Cause:** A resumed session skips the trust manager.
- **Fix:** Netty verifies a resumed session through `ResumableX509ExtendedTrustManager`. gRPC builds its handler from an engine, which bypasses that, so sessions of the Raft port are invalidated and get no ticket.
- **Test:** `SessionResumptionTest`.
- **Cost:** A certificate check for each resumed connection.
