# The Java client looked topics up with its first credential for ever

- **Id:** clients-9
- **Found by:** A model tester of 1.2.0.
- **Symptom:** After the first credential had expired, each lookup failed, although its file had been renewed.
- **Cause:** `RouteResolver` read the file once, and gave the result to its pool as a fixed credential.
- **Fix:** That pool reads the options for each connection, as the others do.
- **Test:** `RejectedCredentialTest.looksUpATopicWithTheRenewedCredential`.
- **Rerun:** `topic_lookup_ignores_renewed_credential.py` holds.
- **Cost:** None.
