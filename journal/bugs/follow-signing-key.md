# Removing the signing key ended HTTP follows with a final error

- **Found by:** a model that read the code.
- **Symptom:** A stream ended with `UNAUTHENTICATED`, although its credential was valid.
- **Cause:** The stream passed on the rejection of the node's own credential.
- **Fix:** An earlier change (f55149e5) had already made that `UNAVAILABLE`, without a test of this case. The periodic check of
  the caller's credential now keeps a retryable code too; that part has no test.
- **Test:** `HttpApiTest.endsAStreamWithARetryableErrorWhenOnlyTheSigningKeyIsRemoved`, which fails without the conversion.
- **Rerun:** It has no script.
- **Cost:** The stream still ends, and its reader reconnects.
