# t9-4: a search by time that ends in a lost range is retried for ever

- **Found by:** A model tester, on real processes.
- **Symptom:** ListOffsets answered `NOT_LEADER_OR_FOLLOWER` each time.
- **Cause:** It read the record for its timestamp, and treated `OFFSET_LOST` as temporary.
- **Fix:** It returns the lost offset, whose fetch reports the loss. The next intact offset would hide it.
- **Test:** `KafkaProtocolIT.findsTheLostRangeInWhichASearchByTimeEnds`. Seen to fail without the fix.
- **Rerun:** The script that showed it passes on the fixed build.
- **Cost:** None known.
