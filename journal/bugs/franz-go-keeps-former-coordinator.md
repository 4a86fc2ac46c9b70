# franz-go kept asking a former coordinator for offsets (assumptions-7 of 1.2.0)

- **Found by:** A model tester, on real processes of 1.2.0.
- **Symptom:** Each call failed after 27 s, until the client was replaced.
- **Cause:** OffsetFetch closes the connection instead of sending a retryable code, for librdkafka. franz-go forgets a coordinator only after such a code.
- **Fix:** A client with the software name `kgo` gets the code. Any other name may be a binding of librdkafka.
- **Test:** `KafkaOffsetResetIT.tellsFranzGoThatItsCoordinatorIsUnavailable`. franz-go itself was not run again.
- **Cost:** A franz-go application that sets another software name still gets the disconnection.
