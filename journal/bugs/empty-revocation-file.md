# An empty or absent revocation file lifted all revocations

- **Found by:** a model that read the code.
- **Symptom:** In the test, a revoked credential was accepted after the file was emptied.
- **Cause:** Such a file, as an interrupted copy leaves it, counted as an empty list.
- **Fix:** A running process keeps its revocations and reports a failed reload. A file with only a comment removes them.
- **Test:** `CredentialTest.keepsRevocationsWhileTheirFileIsEmptyOrAbsent`.
- **Rerun:** It has no script.
- **Cost:** Deleting the file no longer lifts revocations. A process that starts cannot know about earlier ones, and a file that
  is cut off between two ids looks valid.
