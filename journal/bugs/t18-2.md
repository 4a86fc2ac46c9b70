# t18-2: a slow member stayed after a burst on healthy links

- **Found by:** A model tester, on real processes. The fix of t10-2 caused it.
- **Symptom:** After a burst had saturated links of 100 Mbit/s, a member whose link fell to 1 Mbit/s stayed for 60 s.
- **Cause:** The verdict that the network is slow ignored the rates.
- **Fix:** Only links that are at most four times as fast support it, and it excuses only links of at least half that rate.
- **Test:** `SaturatedLinksTest`. Seen to fail without the comparison of rates.
- **Rerun:** Its script passed in one run.
- **Cost:** A member at half of the saturated links' rate still stays while the verdict lasts.
