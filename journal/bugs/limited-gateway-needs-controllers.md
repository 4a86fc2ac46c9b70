# Without controllers, a limited gateway served no new Kafka consumer (guards-7 of 1.2.0)

- **Found by:** A model tester, on real processes of 1.2.0.
- **Symptom:** No record in 40 s, while HTTP reads through that gateway worked.
- **Cause:** `ChainConfirmation` queried the logs of all topics, and took `PERMISSION_DENIED` for an unconfirmed chain.
- **Fix:** It replaces the denied topics by the next ones.
- **Test:** `GatewayIT.limitsAGatewayToTheScopeOfItsCertificate`.
- **Cost:** One more round of queries for each 16 denied logs.
