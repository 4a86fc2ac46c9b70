# operator-1: `declare-lost` accepted a running node (also leads-6)

- **Found by:** a model tester.
- **Symptom:** A node that served clients was declared lost, and an adoption then assigned its offsets again.
- **Cause:** The probe used the client library with the cluster id of a halted leader, and counted every failure as a stopped
  node.
- **Fix:** `SilentNodeProbe` sends a plain `Hello` and then a TLS ClientHello. Any answer counts as a running node, except the
  welcome of another node id.
- **Test:** `SilentNodeProbeTest.countsRefusalAsRunningNode` failed when only a welcome counted as an answer.
- **Rerun:** Its three scripts passed in one run each.
- **Cost:** None.
- **Remaining assumption:** a running node answers the operator's machine. One that is paused or cut off cannot be told from a
  dead one.
