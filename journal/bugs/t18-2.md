# t18-2: slow members stayed on a healthy network (also t18-3)

- **Found by:** A model tester, on real processes. An attempt at t10-2 caused it.
- **Symptom:** After a burst had saturated healthy links, a member whose link fell to 1 Mbit/s stayed for 60 s. Two slow members stayed without a burst.
- **Cause:** Saturated links without a common node counted as a slow network, in which all progress excused late probes.
- **Fix:** That rule is undone. A comparison of rates fixed the first case, but cannot tell two slow nodes from a slow network.
- **Test:** None of its own, because the code is removed. `SlowLinkScenarioTest.removesMemberWhoseLinkCannotCarryMediumAppends` covers the limit that now always applies.
- **Rerun:** Both scripts passed in one run each.
- **Cost:** See what stays open in t10-2.
