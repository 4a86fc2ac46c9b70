# t8-2: several unavailable logs delayed HTTP appends to a healthy one

- **Found by:** A model tester, on real processes. It broke the fixes of user-5 and t5-7.
- **Symptom:** With two such logs an append of 10 kB took 8 s, and with six it got 503.
- **Cause:** Each destination's first body could take half of the budget.
- **Fix:** Large bodies leave an eighth for small ones. Destinations whose last append took over 2 s share the space of one large body, and are refused beyond it.
- **Test:** `BodyBudgetTest.leavesSpaceForAHealthyLogWhileSeveralAreUnavailable`. Seen to fail without the fix.
- **Rerun:** The script passes.
- **Cost:** A large append to a healthy log can wait until each unavailable log has failed once, for 10 s. A log that has recovered can get 503 for 30 s while another is unavailable.
