# t12-1: a group skips records when several topics are re-created

- **Found by:** A model tester, on real processes.
- **Symptom:** A running consumer with default settings skipped offset 0 of some of six re-created topics.
- **Cause:** The first re-creation removed the only member. The empty group forgot its other topics' ids, although that consumer still ran.
- **Fix:** A group keeps those ids without members too.
- **Test:** `ConsumerGroupTest.remembersItsOtherTopicsWhenARecreationRemovesEveryMember`. Seen to fail without the fix.
- **Rerun:** The script passes.
- **Cost:** A stopped group also starts a re-created topic at offset 0, whatever its `auto.offset.reset`, until it commits there.
