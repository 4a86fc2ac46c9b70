# kafkajs-acks-0-at-isolated-gateway (open): kafkajs stays at a gateway that is out of service

- **Found by:** A model tester of the fixes for 1.3.0.
- **Symptom:** With `acks=0`, 3,029 of 5,907 records were lost without an error, at a gateway with 256 MB of heap that was cut off from the nodes. Another gateway was healthy. Release 1.2.0 loses them too.
- **Cause:** After each closed connection, kafkajs reconnects to the same broker without asking for metadata. The gateway accepts it, keeps its batches, and drops them once their memory is full.
- **State:** Not tried, and no test. The connection itself must fail, so such a gateway would have to stop listening.
