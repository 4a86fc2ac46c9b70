# One exception ended all reloads of security files

- **Found by:** a model that read the code.
- **Symptom:** In the test, a file that did not fit in memory ended the reload with an `OutOfMemoryError`.
- **Cause:** An executor silently cancels a periodic task that throws.
- **Fix:** A file that is too large is a failed reload (see t15-3), and any other exception ends the server.
- **Test:** `CredentialTest.reloadsTheOtherFilesIfOneDoesNotFitInMemory`. No input is known that reaches the
  second case.
- **Rerun:** It has no script.
- **Cost:** None known.
