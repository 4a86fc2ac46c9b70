# t24-3: librdkafka does not validate within a shared leader epoch

- **Found by:** A model tester, on real processes, in the fix of [K8](unconfirmed-entries-after-loss.md)'s overflow.
- **Symptom:** After a stop of 30 days and an accepted loss, members skipped new records in 3 of 5 runs.
- **Cause:** The fence and the running epoch after it share a leader epoch. librdkafka validates only when that rises, and cannot without a leader.
- **Fix:** Metadata omits a shared epoch while the partition has no leader. librdkafka then stores -1, so the epoch rises with the next leader.
- **Test:** `LeaderEpochsTest.raisesTheEpochInMetadataWhenAFencedLogGetsALeader`. Seen to fail without the fix.
- **Rerun:** The scripts passed 3 of 3 runs. They depend on timing, and can also pass without the fix.
- **Cost:** None known.
