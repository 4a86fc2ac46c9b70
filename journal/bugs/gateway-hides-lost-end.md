# Behind gateways, a Kafka consumer that had read lost records was never told

- **Id:** history-2
- **Found by:** A model tester of 1.2.0.
- **Symptom:** It continued after the gap without a `LogTruncationException`.
- **Cause:** A broker without a replica searched for the first entry of a later epoch, which lies behind the gap.
- **Fix:** The answer is at most the resume offset of each lost end with a later epoch than the consumer's. Taking the start of any gap before the result, as proposed, would give a false exception to an idle consumer at the gap's end.
- **Test:** The second round of `KafkaReadIT.keepsPositionsOfEarlierEpochsAndReportsTheLostEndAfterARestore`.
- **Rerun:** `gateway_hides_log_truncation.py` holds.
- **Cost:** None.
