# kafka-2: a producer stops after a gap in its sequences

- **Found by:** A model tester, on real processes.
- **Symptom:** A producer stopped after a gap in its sequences, and kafka-python after reusing one (kafka-5).
- **Cause:** The error codes made no client close the gap.
- **Fix:** A retried batch is the oldest of its producer, and may follow a gap. A reused sequence gets `OUT_OF_ORDER_SEQUENCE_NUMBER`.
- **Test:** `KafkaProtocolIT.continuesAfterAGapOnlyOnceTheProducerHasAbandonedIt` and `reportsAReusedSequenceAsOutOfOrder`. Seen to fail without the fix.
- **Rerun:** The scripts that showed it pass on the fixed build.
- **Cost:** None known.
