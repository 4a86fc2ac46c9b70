# kafka-go's Reader returned to offset 1 at a gap

- **Id:** assumptions-4
- **Found by:** A model tester of 1.2.0.
- **Symptom:** A log of 10 entries gave 82 messages in 50 s.
- **Cause:** An idle consumer was moved over a gap by a batch without records, after which that client resets its offset.
- **Fix:** Only Fetch 11 gets that batch; kafka-go sends at most 10.
- **Test:** The fetch with version 10 in `KafkaReadIT.keepsPositionsOfEarlierEpochsAndReportsTheLostEndAfterARestore`.
- **Rerun:** `kafka_go_gets_empty_batch_at_gap.py` holds. kafka-go itself was not run.
- **Cost:** An idle consumer of an earlier version shows the gap as lag until the next record.
