# t7-3: `accept-data-loss --yes` resumed from an older history than its preview

- **Found by:** a model tester.
- **Symptom:** The previewed replica stopped, and a former head with uncommitted entries was taken. The preview lost 10 entries,
  and the confirmation 60.
- **Cause:** The confirmation compared offsets without their epochs.
- **Fix:** A preview records its position, and a confirmation before that position is refused. A preview with an earlier position
  expires the revision of the former one. The effects name the survivor's offsets that a later epoch may have assigned to other
  entries.
- **Test:** `RecoveryTest.refusesOlderHistoryWithHigherOffsetThanPreview` failed without the fix.
- **Rerun:** Its script passed in one run.
- **Cost:** A new field in the record of a log. The command sends its preview twice, to print the revision that follows it.
