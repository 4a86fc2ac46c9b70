# t13-4: A rollback without an adoption issued revisions again

- **Found by:** a model tester.
- **Symptom:** A `--revision` from the lost history deleted a re-created topic.
- **Cause:** Only an adoption skipped revisions ([leads-8](leads-8.md)), and a table that has lost nothing of the catalog resumes without one.
- **Fix:** The first change after any halt gets at least the cluster time of its end as its revision. A base revision must be one that the table has had.
- **Test:** `AdminConditionTest.issuesNoRevisionAgainAfterRollbackWithoutAdoption` failed without the fix.
- **Rerun:** Its script passed in one run.
- **Cost:** A new field in the settings. Revisions have 13 digits after a restart of most controllers.
