# t36-1: After one fast clock, each start of a backup had the same topic generation

- **Found by:** a model tester, in the fix of [t31-1](t31-1.md).
- **Symptom:** As in t31-1, appends were acknowledged and stored in another topic.
- **Cause:** A restart with a fast clock put the generation ahead of the time. Later starts only added 1.
- **Fix:** They, and an adoption, now add a random number up to 2^20, so two histories agree once in about a million such cases.
- **Test:** `RestoreTest.repeatsNoTopicGenerationIfThatOfBackupIsFromFastClock` failed without the fix.
- **Rerun:** Its script passed in one run.
- **Cost:** In half of these restores the generation is below the lost one. Running clients then fail as in [restored-generation](restored-generation.md), until they are created again.
