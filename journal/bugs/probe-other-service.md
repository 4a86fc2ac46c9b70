# probe-other-service: Another service at a dead node's address blocked `declare-lost`

- **Found by:** a model as a lead, and reproduced by another on real processes.
- **Symptom:** The command reported a running node for as long as a server with an SSH banner listened there. `accept-data-loss` uses the same probe.
- **Cause:** Since [operator-1](operator-1.md), any byte counted as the answer of a node.
- **Fix:** Only the header of a `Welcome` or a `Refused` counts. A TLS server gets the `Hello` inside TLS, without a credential.
- **Test:** `SilentNodeProbeTest.countsOtherProtocolAsStoppedNode` failed without the fix.
- **Rerun:** A new script failed before the fix and passed after it, in one run each.
- **Cost:** None.
- **Second fix:** A TLS server that sent nothing counted as an overloaded node. It now counts only if its certificate has a member's
  subject, or an authority of the cluster as its issuer.
  `SilentNodeProbeTest.countsSilentTlsServerAsNodeOnlyIfClusterAuthorityHasIssuedItsCertificate` failed without that. A new script
  failed before the fix and passed after it.
- **Limit:** In a cluster with TLS, a TLS server that never shows a certificate still counts, because a node's handshake can time out
  too.
