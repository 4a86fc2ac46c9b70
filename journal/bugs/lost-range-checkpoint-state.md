# lost-range-checkpoint-state: a checkpoint after a lost range was listed as `HISTORY_CHANGED`

- **Found by:** A model, as a lead. A model developer reproduced it on real processes.
- **Symptom:** The log had used no offset again, and the reader failed with `OFFSET_LOST`.
- **Cause:** The listing took every refusal except `OFFSET_TRIMMED` for another history.
- **Fix:** A position after any removed entry without a fingerprint is `UNVERIFIABLE`.
- **Test:** `CheckpointStoreTest.listsPositionAfterLostEntryAsUnverifiable`, seen to fail without the fix.
- **Rerun:** After damage and `accept-data-loss`, the list shows `UNVERIFIABLE`, and `checkpoint set` with the same offset lets the reader continue.
- **Cost:** None known.
