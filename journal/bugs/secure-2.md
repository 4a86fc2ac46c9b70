# secure-2: A process loaded a certificate that members reject (also secure-3)

- **Found by:** a model tester.
- **Symptom:** The reload succeeded, and the cluster stopped at a later restart.
- **Cause:** Only nodes tested a handshake, and only that of a client.
- **Fix:** Every load runs the mutual handshake of members in memory.
- **Test:** `CredentialTest.refusesAnUntrustedCertificateWithoutAnAdvertisedHost` and
  `refusesACertificateWithoutClientAuthentication`.
- **Rerun:** Both scripts passed in two runs.
- **Cost:** One more handshake at each start and reload.
