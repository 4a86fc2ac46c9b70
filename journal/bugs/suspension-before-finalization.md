# leads-10: an age limit that was suspended at cluster version 3 never resumed

- **Found by:** a model tester, on real processes.
- **Cause:** That version stores no end of a suspension, and the finalization set none.
- **Fix:** The leader gives every such suspension the length of its age limit, and at least a day. That also covers clusters that are already finalized.
- **Test:** `UpgradeTest.endsASuspensionOfAnAgeLimitFromBeforeTheFinalization`.
- **Cost:** None.
