# replication-2

- Found by: a model tester.
- Symptom: The queue for a hung process stopped replication to its replacement.
- Cause: Writability was tested by node id, and a handshake had no timeout.
- Fix: It is tested by identity, and a handshake times out after 5 s.
- Test: OutboundLinkTest.dropsItsFramesWhenTheHandshakeTimesOut. Only the script covers the identity.
- Script: It passes.
- Cost: None.
