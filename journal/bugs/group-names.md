# group-names: two group ids share their checkpoints

- **Found by:** A model tester, by reading.
- **Symptom:** The ids `a b` and `a_b-UUID` used one register.
- **Cause:** One id can equal the name that is derived from another.
- **Fix:** The later group gets `INVALID_GROUP_ID`.
- **Test:** `KafkaIT.refusesAGroupWhoseCheckpointsBelongToAnotherGroup`. Seen to fail without the fix.
- **Rerun:** There is no script.
- **Cost:** None known.
