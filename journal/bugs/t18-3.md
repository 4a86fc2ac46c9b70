# t18-3: two slow members stayed on a healthy network

- **Found by:** A model tester, on real processes. An attempt at t10-2 caused it.
- **Symptom:** Two of six nodes had links of 20 Mbit/s, under entries of 100 kB. Both stayed in their chains and joined others. Most logs fell from 40 to between 5 and 25 appends/s.
- **Cause:** Their saturated links had no node in common, so they counted as a slow network, in which all progress excused late probes.
- **Fix:** That rule is undone, as for t18-2. The saturated links alone cannot tell two slow nodes from a slow network.
- **Test:** `SlowLinkScenarioTest.removesTwoSlowMembersWhoseLinksShareNoNode`. Seen to fail with the rule restored, with and without its comparison of rates.
- **Rerun:** The script passed in one run.
- **Cost:** See what stays open in t10-2.
