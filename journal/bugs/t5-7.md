# t5-7: one unavailable log delayed HTTP appends to a healthy one

- **Found by:** A model tester, on real processes. It broke the fix of user-5.
- **Symptom:** An append of 200 kB took 55 s.
- **Cause:** Bodies that waited for their log held the input budget, which all logs share.
- **Fix:** They get 503 as soon as an earlier append to their destination has had no answer for 2 s.
- **Test:** `BodyBudgetTest.reportsAStallOnlyToWaitersOfTheUnansweredDestination` tests a new method, so only the script was run without the fix.
- **Rerun:** The script passes, with at most 1.8 s.
- **Cost:** Waiting appends to a log that takes over 2 s get 503 earlier.
