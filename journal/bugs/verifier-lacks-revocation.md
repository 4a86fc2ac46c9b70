# One node without a revocation undid it for a whole gateway

- **Id:** A lead of the guards tester
- **Found by:** A model tester of 1.2.0.
- **Symptom:** A gateway accepted a revoked credential for as long as that node was its verifier.
- **Cause:** A gateway asked one node.
- **Fix:** It asks a second node about each accepted token, without waiting for it, and takes that node as its verifier if it has revoked one. A token that is new to the gateway is therefore accepted for about a second before that change. Two outdated nodes can still hide a revocation. Waiting for both verdicts was rejected, because either node would then delay new connections.
- **Test:** `RevocationCheckTest` covers the rule, but not its connection, which was run on real processes.
- **Cost:** One more connection for each gateway, and a second verification of each token.
