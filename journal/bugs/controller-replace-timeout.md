# operator-3, second part: `controller replace` applied after its timeout

- **Found by:** a model tester.
- **Symptom:** A new controller that answered late became a voter seconds after the command had failed. `cluster history` listed
  replacements that never happened.
- **Cause:** The request was checked and recorded first. The probe of 20 s and the change of 30 s then ignored its deadline.
- **Fix:** The probe comes first, then the check and the record, then the change. All three end at nine tenths of the time left.
  A change whose joint configuration is already in the Raft log cannot be withdrawn, so that failure names `cluster status`,
  and such a request is in the history whether or not it completes.
- **Test:** `ControllerReplacementTest.neitherAppliesNorRecordsReplacementWhoseControllerStartsAfterDeadline` failed without the fix.
- **Rerun:** Its script passed in one run, with an empty history.
- **Cost:** A replacement must fit in `--timeout`, which is 15 s by default.
