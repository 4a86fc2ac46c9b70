# leads-8: A stale `--revision` deleted a re-created topic after an adoption

- **Found by:** a model tester.
- **Symptom:** The preview showed 0 entries, and its confirmation deleted 100.
- **Cause:** Revisions started again at 1.
- **Fix:** An adoption raises the revision to the cluster time. `--revision 0` is refused.
- **Test:** `AdminConditionTest.refusesRevisionFromBeforeAdoption` failed without the fix.
- **Rerun:** Its script passed in one run.
- **Cost:** Revisions have 13 digits after an adoption.
