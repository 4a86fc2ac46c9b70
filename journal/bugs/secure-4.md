# secure-4: `certificate create` overwrote the credential keys in use

- **Found by:** a model tester.
- **Symptom:** During a replacement of the authority, every client was refused.
- **Cause:** The command copied the new authority's `ca.crt` and `credential.keys`.
- **Fix:** It keeps both while `ca.crt` lists another authority. A further refusal of keys that have nothing in common was tried
  and dropped: it broke the renewal after a rotation.
- **Test:** `CredentialTest.keepsTheKeysInUseWhileTheAuthorityIsReplaced`.
- **Rerun:** Its script passed in two runs.
- **Cost:** Once the old authority is removed, the command writes the new authority's keys again, so the procedure ends with a
  rotation to them.
