# kafka-10: a group member skips records of a re-created topic

- **Found by:** A model tester, on real processes.
- **Symptom:** A group member skipped records of a re-created topic.
- **Cause:** It joined again without an offset, and reset to the end.
- **Fix:** The group stores its topics' first ids, and gets offset 0 for a re-created topic.
- **Test:** `KafkaIT.startsAGroupWithTheDefaultResetAtTheBeginningOfARecreatedTopic`. Seen to fail without the fix.
- **Rerun:** The script passes, with `--kafka-allow-non-idempotent` added for its producer.
- **Cost:** None known.
