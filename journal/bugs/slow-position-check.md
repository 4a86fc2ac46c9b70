# slow-position-check: a position check timed out for ever on a slow link

- **Found by:** A model, from reading.
- **Symptom:** The check, like any read, failed at the request timeout while its batch was still arriving. Seen in a unit test.
- **Cause:** The timeout measured the response's size and not its progress.
- **Fix:** A read does not time out while a response on its connection has had bytes within the request timeout.
- **Test:** `ReadPositionTest.timesOutPositionCheckOnlyIfItsResponseStopsArriving`. Seen to fail without the fix.
- **Cost:** A read can take longer than the request timeout.
