# deleted-revocation-file (partly open): a restart lifted deleted revocations

- **Found by:** A model developer, as the limit of [an earlier fix](start-with-empty-revocation-file.md).
- **Symptom:** A running node kept its revocations when their file was deleted, and accepted those credentials after its restart.
- **Cause:** The file is optional, and a new process knew nothing of the earlier one.
- **Fix:** A node that has a revocation creates `has-revocations` in its data directory, and then does not start without the file. Controllers verify no credential, and gateways ask the nodes.
- **Rejected:** Writing the file with each member directory. A renewal is copied over the servers' directories, and would empty their lists.
- **Test:** `CredentialTest.acceptsNoRevokedTokenAfterAStartWithoutTheRevocationFile`.
- **Cost:** A data directory that moves to another machine needs the file there, at least with a comment.

## A truncated file

- **Cause:** A file that is cut equals one from which an operator has removed the last ids, and both lifted them, also in a running process.
- **Fix:** A proper prefix of the previous text is invalid if it lacks an id (`RevocationList`). `has-revocations` holds that text for the next process.
- **Test:** `liftsNoRevocationThroughATruncatedFile` cuts at every byte, and was seen to fail without the rule.
- **Cost:** An operator who lifts the last ids must add a comment, which the error says. A process keeps the file's text in memory.
- **Open:** A node cannot miss ids that it has never read, or whose copy it has lost with its data directory. A cut copy of a reordered or edited file is no prefix, and still lifts ids. That needs revocations in the controllers' state. `acceptsNoRevokedTokenAfterTheLossOfTheFileAndTheDataDirectory` is the expected failure.
