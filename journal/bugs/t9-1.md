# t9-1: an old Java producer's records are reordered after a refusal

- **Found by:** A model tester, on real processes. The fix of kafka-2 caused it, and no release had it.
- **Symptom:** With Java's client 2.4.1 and refused records, 16 acknowledged records were out of order.
- **Cause:** That client lowers its sequences after a refusal. `BatchOrder` took a new batch with a lower sequence for a retry of the oldest, and let it follow a gap.
- **Fix:** Only a batch whose checksum the connection has recently seen counts as a retry.
- **Test:** `KafkaProtocolIT.storesNoNewBatchAheadOfBatchesWhoseSequencesWereLowered`. Seen to fail without the fix.
- **Rerun:** Its script passes, and so do those of kafka-1 and kafka-2.
- **Cost:** A client that changes a batch's timestamps in each retry cannot continue after a gap.
