# leads-22: `validate_only` accepts topics that the creation refuses

- **Found by:** A model tester, on real processes.
- **Symptom:** `validate_only` accepted invalid topics.
- **Cause:** The controller was not asked.
- **Fix:** `CreateTopic` has a preview.
- **Test:** `KafkaIT.validatesATopicAsItsCreationDoes`. Seen to fail without the fix.
- **Rerun:** The scripts that showed it pass on the fixed build.
- **Cost:** None known.
