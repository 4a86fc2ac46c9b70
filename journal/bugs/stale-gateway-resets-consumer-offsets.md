# A broker with an old table made librdkafka consumers skip records (gateways-10 of 1.2.0)

- **Found by:** a model tester.
- **Symptom:** A consumer resumed with `assign` at an offset and leader epoch, asked a gateway that had lost the controllers, and was reset to the end of its partition.
- **Cause:** `LeaderEpochApi` answered "undefined" for any epoch above that of its own table, confirmed or not. A node that was cut off, or any server whose table was a few milliseconds late, did the same.
- **Fix:** Only a table that the controllers confirm after the request's arrival denies an epoch. Otherwise the answer is `NOT_LEADER_OR_FOLLOWER`, within 2 s.
- **Test:** `KafkaUnconfirmedTableIT`.
- **Cost:** A consumer whose epoch is really unknown is reset one poll of the controllers later, and not at all while they are down.
