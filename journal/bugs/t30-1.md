# t30-1: compaction keeps a group from rebalancing

- **Found by:** A model tester, on real processes.
- **Symptom:** After a coordinator's restart, groups with a dead stored member read nothing for 160 s, while another group's commits caused compactions.
- **Cause:** Compaction copies a membership with the former coordinator's writer id. The first write took that for a takeover, and the next load waited for the dead member again.
- **Fix:** Until its first write succeeds, a coordinator also replaces a value that equals the one that it loaded.
- **Test:** `KafkaGroupIT.replacesTheLoadedMembershipOnlyIfALaterValueIsItsCopy`. Seen to fail without the fix.
- **Rerun:** The script passes, with one compaction and no failed write.
- **Cost:** A loaded group holds that snapshot until its first write.
