# kafkajs-acks-0-at-isolated-gateway: kafkajs stayed at a broker that was cut off

- **Found by:** A model tester of the fixes for 1.3.0.
- **Symptom:** With `acks=0`, 3,029 of 5,907 records were lost without an error, at a gateway with 256 MB of heap that was cut off from the nodes. Another gateway was healthy. Release 1.2.0 loses them too.
- **Cause:** After each closed connection, kafkajs reconnects to the same broker without asking for metadata. The gateway accepted it, kept its batches, and dropped them once their memory was full. A node that was cut off lost 3,358 of 6,420 in the same way.
- **Fix:** A broker that keeps such batches stops listening while it is cut off and knows another broker (`KafkaListener.checkIsolation`). A gateway is cut off while it is out of service, and a node while it has no controller contact and its chains do not confirm it.
- **Rejected:** Resetting each accepted connection: kafkajs has written a batch by then, and asks for no metadata after the reset. Closing the port of every broker that is out of service: its Metadata responses direct other clients to healthy brokers.
- **Test:** `KafkaUnacknowledgedIT.refusesConnectionsWhileItIsCutOffAndKeepsBatches`.
- **Rerun:** 0 of 6,070 records are lost at a gateway, and 0 of 6,047 at a node; one run each.
- **Cost:** In that state, a client whose only bootstrap address is this broker cannot connect. A node cannot tell a partition from an outage of the controllers together with a member of its chains, so it then refuses new connections too.
