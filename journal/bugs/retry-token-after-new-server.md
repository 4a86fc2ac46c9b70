# Retries stayed throttled after a change of gateway or head

- **Id:** tester-core-3
- **Found by:** A model tester of 1.2.0.
- **Symptom:** A backlog of 1,024 logs drained at about 15 logs a second.
- **Cause:** A stream kept its need for a retry token at the new server, where its acknowledgement counted as no retry and repaid an eighth of what a retry does.
- **Fix:** The need ends with the session.
- **Test:** `CongestionTest.limitsTheRetriesOfManyStreamsTogether[true]`.
- **Cost:** None.
