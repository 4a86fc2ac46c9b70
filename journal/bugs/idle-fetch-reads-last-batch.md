# Each idle Kafka fetch made the nodes read the last batch of every partition

- **Id:** scale-4
- **Found by:** A model tester of 1.2.0.
- **Symptom:** Twenty idle consumers caused 11 to 17 GB of reads in 10 s.
- **Cause:** A waiting fetch subscribes at a plain offset, and an idle subscription queries the fingerprint of the previous entry, which the fetch never uses.
- **Fix:** A `ChangeListener` gets no such query. Other subscriptions are long-lived, and query once.
- **Test:** `ReadPositionTest.queriesNoFingerprintForAListenerThatOnlyWaitsForAChange`.
- **Cost:** None.
