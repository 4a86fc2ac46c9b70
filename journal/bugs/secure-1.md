# secure-1: The replacement of the authority stopped running Java clients

- **Found by:** a model tester.
- **Symptom:** After the nodes had restarted, no append had a result.
- **Cause:** The client read `ca.crt` once.
- **Fix:** Each new connection reads the file, keeps its last valid contents, and gets a new TLS context after a change.
- **Test:** `ClientTlsTest.usesTheLastValidCaFileForEachNewConnection` and `stopsTrustingAnAuthorityThatIsRemovedFromTheCaFile`.
- **Rerun:** Its script passed in two runs.
- **Cost:** One read of the file for each connection.
