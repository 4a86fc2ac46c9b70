# `follow` at an isolated server sent keepalives for ever (clients-4 of 1.2.0)

- **Found by:** a model tester.
- **Symptom:** A reader got neither an entry nor an error, while other servers had new entries.
- **Cause:** The keepalive did not depend on any answer of a member, and the subscription retries without a timeout.
- **Fix:** The stream ends with `UNAVAILABLE` after 4 s without an entry or a heartbeat. Time in which the caller does not read is not counted.
- **Test:** `HttpApiTest.endsAStreamWithARetryableErrorWhenNoMemberAnswers`.
- **Cost:** A stream also ends while its whole log is unavailable for 4 s, so a plain `curl` must reconnect.
