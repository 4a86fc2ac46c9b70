# kafka-commit-history: a group cannot commit after an accepted data loss

- **Found by:** A model, by reading. No release had it.
- **Symptom:** After `accept-data-loss` of the committed entry, commits timed out while the coordinator kept the group loaded.
- **Cause:** A save by offset fails with `HISTORY_CHANGED` if the last saved position is gone, and the coordinator recovered only from `STALE_CHECKPOINT`.
- **Fix:** It replaces the abandoned position, unless the commit's epoch shows that it belongs to the old history.
- **Test:** `KafkaIT.acceptsCommitsAfterADataLossThatTheCoordinatorOutlives`. Seen to fail without the fix.
- **Rerun:** There is no script.
- **Cost:** None known.
