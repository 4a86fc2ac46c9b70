# guards-10: A trailing comment revoked the ids that it mentioned

- **Found by:** a model tester.
- **Symptom:** The replacement that a comment named was refused.
- **Cause:** Every word of a line counted as an id.
- **Fix:** Words after `#` do not count. The text before each `#` counts as a whole, because an id may contain one.
- **Test:** `CredentialTest.ignoresIdsInATrailingComment`.
- **Rerun:** Its script passed in two runs.
- **Cost:** An id that stood only after a `#` is valid again.
