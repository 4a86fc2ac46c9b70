# client-13: a future start time delivers earlier entries (also user-9)

- **Found by:** A model tester, on real processes.
- **Symptom:** Every new entry was delivered an hour before the start time.
- **Cause:** The time became the latest offset, and was then forgotten.
- **Fix:** Subscriptions, `follow`, pages and `read` skip entries until one reaches the time.
- **Test:** `ReadPositionTest.skipsEntriesBeforeAFutureStartTime`. Seen to fail without the fix.
  `CommandContractIT.followsFromAFutureTime` covers `read`.
- **Rerun:** The scripts that showed it pass on the fixed build.
- **Cost:** None known.
