# t18-2: a slow member stayed after a burst on a healthy network

- **Found by:** A model tester, on real processes. An attempt at t10-2 caused it.
- **Symptom:** After a burst had saturated healthy links, a member whose link fell to 1 Mbit/s stayed for 60 s.
- **Cause:** Saturated links without a common node counted as a slow network, in which all progress excused late probes.
- **Fix:** That rule is undone. A comparison of rates fixed this case on real processes, but not t18-3.
- **Test:** `SlowLinkScenarioTest.removesSlowMemberAfterABurstHasSaturatedAllLinks`. Seen to fail with the rule restored.
- **Rerun:** The script passed in one run.
- **Cost:** See what stays open in t10-2.
