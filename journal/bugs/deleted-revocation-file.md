# deleted-revocation-file (partly open): a restart lifted deleted revocations

- **Found by:** A model developer, as the limit of [an earlier fix](start-with-empty-revocation-file.md).
- **Symptom:** A running node kept its revocations when their file was deleted, and accepted those credentials after its restart.
- **Cause:** The file is optional, and a new process knew nothing of the earlier one.
- **Fix:** A node that has a revocation creates `has-revocations` in its data directory, and then does not start without the file. Controllers verify no credential, and gateways ask the nodes.
- **Rejected:** Writing the file with each member directory. A renewal is copied over the servers' directories, and would empty their lists.
- **Open:** A file that is cut between two ids equals one from which an operator has removed the last ids.
- **Test:** `CredentialTest.acceptsNoRevokedTokenAfterAStartWithoutTheRevocationFile`.
- **Cost:** A data directory that moves to another machine needs the file there, at least with a comment.
