# kafka-trimmed-retry: old Java producers report invalid offsets for a trimmed batch

- **Found by:** A model, by reading; repeated on real processes with kafka-clients 2.3.1. The fix of kafka-7 caused it, and no release had it.
- **Symptom:** The retry of a trimmed batch was acknowledged at offsets from -2,147,483,648, instead of at the unknown offset -1.
- **Cause:** Java's client names itself only from 2.4, so earlier ones got librdkafka's answer.
- **Fix:** They are recognized by ApiVersions 1 or 2. kafka-python fails such a batch and keeps its sequence, so it now gets `OUT_OF_ORDER_SEQUENCE_NUMBER`, after which it takes a new producer id.
- **Test:** `KafkaProtocolIT.givesNoRecordOfATrimmedBatchAValidOffset`. Seen to fail without the fix.
- **Rerun:** kafka-clients 2.3.1 reports -1 for all five records.
- **Cost:** None known.
