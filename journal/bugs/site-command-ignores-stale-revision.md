# A site command ignored changes of its nodes since the preview

- **Id:** core-6 of 1.2.0. **Found by:** a model tester.
- **Symptom:** `site declare-lost --revision` succeeded after another operator had put one of its nodes into maintenance.
- **Cause:** `AdminHistory` compared subjects by prefix, and `site/S/`, `rack/R/` and `node/N/` have none in common.
- **Fix:** the comparison expands a site or rack to its nodes, and `log resume --all` to all topics, in both directions. The stored subjects are unchanged.
- **Test:** `AdminConditionTest.refusesSiteOrRackRequestAfterChangeOfItsNode`. **Cost:** more concurrent commands must be repeated.
