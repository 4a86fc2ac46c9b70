# leads-21: a Produce response has no append time

- **Found by:** A model tester, on real processes.
- **Symptom:** A delivery report had the producer's timestamp, which is stored nowhere.
- **Cause:** A native acknowledgement has none.
- **Fix:** The gateway takes the time from the local replica. It stays unknown if the leader does not hold the batch, or cannot read it within 1 s.
- **Test:** `KafkaProtocolIT.reportsTheAppendTime`. Seen to fail without the fix.
- **Rerun:** The scripts that showed it pass on the fixed build.
- **Cost:** One task on the core thread for each batch. Its effect on throughput was not measured.
