# t30-4: a short partition makes a valid committed offset unusable

- **Found by:** A model tester, on real processes.
- **Symptom:** After its coordinator was cut off for 4 to 8 s, a group of kafkajs or kafka-python had a `HISTORY_CHANGED` offset without any loss, and read nothing.
- **Cause:** A commit to an unreadable log is stored with the table's epoch as an upper bound. The table counts as current for 3 s after the last poll, although the chains had already replaced the node.
- **Fix:** That epoch comes from a table that the controllers confirm after the commit's arrival (`ClusterAccess.fetchConfirmedView`). Without them the commit fails with a retryable error.
- **Test:** `KafkaGroupIT.decidesNoCommitByTheEpochOfAnUnconfirmedTable`. Seen to fail without the fix.
- **Rerun:** The script passes in 2 of 2 runs.
- **Cost:** Such a commit also waits for a poll of the controllers.
