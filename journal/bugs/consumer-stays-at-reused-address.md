# Java consumers stalled after brokers had exchanged their addresses

- **Found by:** A model tester, on real processes of 1.2.0.
- **Symptom:** 24 to 28 of 36 pairs of consumer and partition got no record, while the status was healthy.
- **Cause:** The client reconnected to a broker's former address, where another one listened. It keeps that connection when its metadata changes, and the broker refused each request without closing it.
- **Fix:** A broker closes a connection that has asked only for partitions of other leaders for 5 s.
- **Test:** `KafkaProtocolIT.closesAConnectionThatAsksOnlyForPartitionsOfAnotherLeader`.
- **Cost:** A reconnection for a client whose metadata is outdated for that long.
