# reports-7: describing a few hundred groups times out

- **Found by:** A model tester, on real processes.
- **Symptom:** Describing a few hundred groups timed out.
- **Cause:** Each read the whole checkpoint topic.
- **Fix:** Waiting requests share one scan.
- **Test:** `KafkaProtocolIT.describesMoreGroupsThanTheCoordinatorCanLoad`. Seen to fail without the fix.
- **Rerun:** The scripts that showed it pass on the fixed build.
- **Cost:** None known.
