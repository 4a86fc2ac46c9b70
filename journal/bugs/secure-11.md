# secure-11: A leader with a slow clock admitted no restarted node

- **Found by:** a model tester.
- **Symptom:** After a renewal, a restarted node did not rejoin within 60 s.
- **Cause:** TLS verified certificates by the wall clock alone.
- **Fix:** A member certificate also passes if it is valid by the cluster time, which controllers now know (secure-14).
- **Test:** `TlsTest.acceptsAMemberCertificateThatIsValidOnlyByTheClusterTime`.
- **Rerun:** Its script showed the bug before the fix, and passed in one run after it.
- **Cost:** A process that starts has only its wall clock, and still refuses a certificate that is invalid by it. A node also
  tests a reloaded certificate as a client would, by its wall clock.
