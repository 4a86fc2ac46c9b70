# leads-7: a record is reported as delivered after librdkafka's epoch wraps

- **Found by:** A model tester, on real processes.
- **Symptom:** A record was reported as delivered and not stored.
- **Cause:** librdkafka's epoch wrapped to used request ids.
- **Fix:** A lower epoch, or a refusal in the last one, gets a code that stops librdkafka.
- **Test:** `SequenceNumbersTest` and `KafkaProtocolIT.reportsAReusedSequenceAsOutOfOrder`. Seen to fail without the fix.
- **Rerun:** The script passes, changed so that the 32,768th refusal may be fatal.
- **Cost:** librdkafka stops after 32,768 refusals.
