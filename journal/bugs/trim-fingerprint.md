# trim-fingerprint: a reader at the trim offset was refused although a holder knew its entry

- **Found by:** The simulator, in seed 2112.
- **Symptom:** A subscription ended with "cannot compare the entry before position".
- **Cause:** The last trimmed entry was damaged on both members, which asked only each other for its fingerprint. A replica that imported a start offset also dropped that entry unread.
- **Fix:** `TrimBoundaryCopier` asks all holders, and an imported trim reads the entry if it is held. If no holder has it, the refusal is true and stays.
- **Test:** `TrimScenarioTest.describesLastTrimmedEntryThatOnlyAFormerMemberHeld`. Seen to fail without the first change; the second has no test of its own.
- **Rerun:** Seed 2112 passes.
- **Cost:** None known.
