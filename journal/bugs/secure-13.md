# secure-13: A changed security file with the same timestamp and length was not loaded

- **Found by:** a model tester.
- **Symptom:** A revoked credential stayed valid.
- **Cause:** A reload compared only the modification time and the length.
- **Fix:** It compares the contents too.
- **Test:** `CredentialTest.reloadsAFileWithTheSameSizeAndModificationTime`.
- **Rerun:** Its script passed in two runs.
- **Cost:** Each process reads its five files every second.
