# t17-1: An adoption lowered the admin revision

- **Found by:** a model tester, in the fix of [adoption-loss-preview](adoption-loss-preview.md).
- **Symptom:** After an adoption that outdated previews of several logs, changes of their topic failed with "based on revision".
- **Cause:** Each outdated preview took a revision while the command applied, and the adoption then recorded its planned, lower one.
- **Fix:** A recorded change gets a revision above the last one.
- **Test:** `AdminConditionTest.keepsRevisionsAscendingWhenAdoptionOutdatesSeveralPreviews` failed without the fix.
- **Rerun:** Its script passed in one run.
- **Cost:** None.
