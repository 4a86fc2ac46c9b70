# halt-epoch-skip: Each leader of a halt skipped the epochs of the whole outage again

- **Found by:** a model as a lead, and reproduced by another on real processes.
- **Symptom:** Four starts of a controller in an outage of 22 s gave epoch 64,417. A long outage could thus exhaust the 31 bits of
  Kafka's leader epoch early.
- **Cause:** The skip was counted from the recorded time, which stays behind during a halt.
- **Fix:** The table stores the time of the last skip, and the next leader counts from there.
- **Test:** `RestoreTest.skipsEpochsOfOutageOnceForAllLeadersOfHalt` failed without the fix.
- **Rerun:** A new script gave epoch 20,339 for 21 s after the fix.
- **Cost:** One optional field in the controllers' state.
