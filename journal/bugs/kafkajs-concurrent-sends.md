# kafkajs-concurrent-sends: concurrent calls of kafkajs are reordered at a failover (refused)

- **Found by:** Model testers, on real processes.
- **Symptom:** After a leader's failure, concurrent `send` calls to one partition were stored in another order. If a call was stored in part, it and later ones failed with `NOT_ENOUGH_REPLICAS`.
- **Cause:** `src/producer/sendMessages.js` of 2.2.4 numbers a call inside each attempt, under a lock of the broker. After a failure it takes the sequences back and releases the lock, and the call retries after its own random delay (`src/retry/index.js`). Whichever call runs next gets those sequences.
- **Why no server can fix it:** Let A be called before B, and let A's request be lost with its node. If B retries first, the other nodes receive B with sequence n, then A with n + 1. They receive the same from an application that calls B first: a default timestamp is taken when a request is encoded. One of the two applications gets the wrong order. Refusing B only makes both draw new delays.
- **The failed calls:** If A was stored in some partitions, B reuses its sequences there and is refused, but is stored in the others. Each call then conflicts in some partition at every retry. Acknowledging it would lose records, and storing it under other ids would end its deduplication. The failure is reported, and no acknowledged record was missing.
- **Repetition, by reading only:** If B still waits at the old leader, A retries at the new one with the sequence after B's. If A was stored, its retry then looks like a new, equal call.
- **Considered:** One constant broker id for the single leader would give kafkajs one lock. The retries would still be in random order.
- **Fix:** The gateway [refuses the producer](../kafka-producer-safety.md#kafkajs) unless it states that it awaits each call.
- **Test:** `KafkaJsIT.refusesAProducerThatMayMakeConcurrentCalls`.
