# probe-other-service: Another service at a dead node's address blocked `declare-lost`

- **Found by:** a model as a lead, and reproduced by another on real processes.
- **Symptom:** The command reported a running node for as long as a server with an SSH banner listened there. `accept-data-loss` uses the same probe.
- **Cause:** Since [operator-1](operator-1.md), any byte counted as the answer of a node.
- **Fix:** Only the header of a `Welcome` or a `Refused` counts. A TLS server gets the `Hello` inside TLS, without a credential.
- **Test:** `SilentNodeProbeTest.countsOtherProtocolAsStoppedNode` failed without the fix.
- **Rerun:** A new script failed before the fix and passed after it, in one run each.
- **Cost:** None.
- **Limit:** A TLS server that fails the handshake or then sends nothing still counts, because an overloaded node does the same.
