# t29-6: A leader with a slow disk refused every admin change

- **Found by:** a model tester.
- **Symptom:** With syncs of 1.4 to 1.8 s on the leader, each change failed with "has not confirmed its majority".
- **Cause:** A call was dropped if its no-op took over 1.2 s, but a leader steps down only after 2 s without a commit.
- **Fix:** If other commands have committed meanwhile, the change waits another 1.2 s for its no-op, within its deadline. Its repetition, or a preview, is answered without one.
- **Test:** `AdminConditionTest.appliesChangeAndAnswersItsRepetitionIfCommitsAreSlow` failed without the fix.
- **Rerun:** Its script passed in one run.
- **Cost:** None with fast commits. With slow ones, an invalid request still reports the majority instead of its cause.
