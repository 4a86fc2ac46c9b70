# replication-1

- Found by: a model tester.
- Symptom: A slow link to a standby exhausted the direct memory of healthy members.
- Cause: Each small unsent frame kept a buffer of 32 KiB.
- Fix: Buffers behind a backlog shrink to their content.
- Test: OutboundLinkTest.keepsNoUnusedCapacityInUnsentBuffers.
- Script: It passes.
- Cost: One copy for each such buffer.
