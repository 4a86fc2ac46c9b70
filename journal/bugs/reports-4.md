# reports-4: describing abandoned groups stops every new group

- **Found by:** A model tester, on real processes.
- **Symptom:** Describing abandoned groups stopped every new group.
- **Cause:** Each described group was loaded.
- **Fix:** Descriptions load no group, and empty groups are evicted.
- **Test:** `KafkaProtocolIT.describesMoreGroupsThanTheCoordinatorCanLoad`. Seen to fail without the fix.
- **Rerun:** The scripts that showed it pass on the fixed build.
- **Cost:** None known.
