# t16-3: librdkafka stores records twice without a reconnection

- **Found by:** A model tester, on real processes.
- **Symptom:** With `socket.max.fails` other than 1, short pauses of nodes caused hundreds of duplicates.
- **Cause:** The client ignored late responses and kept its connection. `RenumberingGuard` took each sent acknowledgement as seen.
- **Fix:** It compares every epoch's first batch.
- **Test:** `KafkaProtocolIT.storesEqualRecordsOfANewEpochThatCannotBeRepetitions`, which had asserted the shortcut. Seen to fail without the fix.
- **Rerun:** The script passes.
- **Cost:** The refusals of [kafka-1](kafka-1.md) can now follow any failed record. The guard still counts each sent refusal as seen.
