# A `ca.crt` with CR line endings yielded one certificate

- **Found by:** a model that read the code.
- **Symptom:** In the test, the second authority was not trusted.
- **Cause:** Only LF started a line.
- **Fix:** CR does too.
- **Test:** `ClientTlsTest.readsEveryAuthorityOfAFileWithCarriageReturns`.
- **Rerun:** It has no script.
- **Cost:** None known.
