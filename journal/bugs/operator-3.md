# operator-3: An admin change applied after its command had timed out

- **Found by:** a model tester.
- **Symptom:** `topic delete` failed at `--timeout`, and deleted the topic when the followers resumed.
- **Cause:** The leader appended the change although it had already lost its majority.
- **Fix:** A change with a deadline is submitted only after a no-op has committed since its arrival. A command that times out says
  that its outcome is unknown, and names `cluster history`.
- **Test:** `AdminConditionTest.submitsNoChangeIfMajorityIsLostAtItsArrival` failed without the fix.
- **Rerun:** The script of `topic delete` passed in one run.
- **Cost:** One more consensus round for each change.
- **Remaining assumption:** none can close the last window. An appended entry commits whenever a majority returns, and the client
  cannot learn that before then.
  `AdminConditionTest.appliesNoChangeIfMajorityIsLostAtItsSubmission` is an expected failure.
- **Alternatives:** A deadline that is checked when the entry applies must come from a later entry, to be equal on all controllers.
  That entry can itself be written in time and commit late.
