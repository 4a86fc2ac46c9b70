# secure-5: One node's outdated keys failed appends and subscriptions

- **Found by:** a model tester.
- **Symptom:** Clients got the final `UNAUTHENTICATED`, although the other members accepted their credential.
- **Cause:** Any earlier failure of another member confirmed the rejection, even a closed connection or the rejection of an
  expired credential.
- **Fix:** Only a failed handshake confirms it, and only one that is no older than the head's first rejection of this credential.
- **Test:** `RejectedCredentialTest.doesNotCountAClosedConnectionAsARejection` and
  `doesNotCountTheRejectionsOfAnEarlierCredential`.
- **Rerun:** Its script passed in two runs.
- **Cost:** A final rejection can take one more backoff. A member that is unreachable at that time still confirms it.
