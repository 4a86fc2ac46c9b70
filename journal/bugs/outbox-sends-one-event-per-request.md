# The outbox sent equal events above 2 KiB one at a time
- **Id:** tclients-6
- **Found by:** A model tester, as a regression against 1.2.0.
- **Symptom:** 500 requests for 500 events, instead of 10.
- **Cause:** The store counts a newline for each line, and the sender doubled the body, whose last line has none.
- **Fix:** The sender counts that newline too. The tester's script needs 11 requests.
- **Test:** `test_doubles_a_batch_of_equal_events`, seen to fail without the fix.
