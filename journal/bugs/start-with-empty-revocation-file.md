# A server that started with an empty revocation file accepted revoked credentials

- **Id:** empty-revocation-file, the part that [the earlier fix](empty-revocation-file.md) left
- **Found by:** A model tester of 1.2.0.
- **Symptom:** A running node kept its revocations when the file was emptied, and lost them at its restart, without an alert.
- **Cause:** Only a reload compared the file with the earlier list.
- **Fix:** The loader refuses an empty file, at a start as at a reload. After a tester's lead, it also refuses one with zero bytes, as a power loss leaves it.
- **Test:** `CredentialTest.refusesToStartWithAnEmptyRevocationFile`.
- **Rerun:** `confirm_listed_items.py empty-revocation-file` holds.
- **Cost:** An empty placeholder file needs a `#` comment. The file is optional, so one that is deleted, or cut between two ids, still looks valid to a process that starts. The running process raises an alert for the deletion.
