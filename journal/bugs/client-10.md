# client-10: `close` returns before the last result

- **Found by:** A model tester, on real processes.
- **Symptom:** About 90 of 100 closes on a shared runtime returned before the callback ended.
- **Cause:** The buffer counted as empty before the callback ran.
- **Fix:** A running callback counts as an operation.
- **Test:** `BlockedCallbackTest.waitsForTheLastCallbackWhenAClientOfASharedRuntimeCloses`. Seen to fail without the fix.
- **Rerun:** The scripts that showed it pass on the fixed build.
- **Cost:** One more uncontended lock for each append.
