# HTTP appends did not recover from exhausted direct memory

Found by a model tester.

- **Cause:** by the code, a failure to build an error response, or a lost result, left the body's reservation in place. The hang was not traced.
- **Fix:** such a failure releases it and closes the connection, and a handler without a result after 45 s gets 500.
- **Test:** none injects the allocation failure.
- **Cost:** Requests past the limit wait or are refused. Speed was not measured.
