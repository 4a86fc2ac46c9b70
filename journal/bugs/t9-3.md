# t9-3: one unreadable log blocks a running group's rebalances

- **Found by:** A model tester, on real processes.
- **Symptom:** After a member had left, its healthy partitions stayed unread for over 90 s.
- **Cause:** A commit read the log for the entry's fingerprint. Java's consumer commits before it joins again, and retried the commit for the unreadable log.
- **Fix:** If the log does not answer in 2 s, the offset is stored with the commit's leader epoch or, for a member that sends none, the log's current epoch. Every load, native ones too, fails with `HISTORY_CHANGED` if the entry before such an offset is missing or has a higher epoch.
- **Test:** `KafkaGroupIT.commitsAndRebalancesWhileALogIsUnavailable`, with and without a leader epoch, and `CheckpointConflictTest.verifiesAnOffsetWithoutAFingerprintByItsEpoch`. Seen to fail without the fix.
- **Rerun:** `unavailable_log_stops_running_group.py` passes: the healthy records arrived in 0 s.
- **Cost:** A commit without a leader epoch takes one more query of the log. An invalid offset that is committed during an outage is refused at its load instead of its commit. Clients before 1.1.0 do not compare the epoch.
