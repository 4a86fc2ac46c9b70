# t7-2: A node that an adoption gave up exited on its return

- **Found by:** a model tester.
- **Symptom:** A paused process resumed while commits were slow, and was told to empty its directory.
- **Cause:** It got the table before its return had committed, and then reported the adoption's own epoch as an abandoned one.
- **Fix:** It gets no table until its return has committed.
- **Test:** `RestoreTest.admitsAbandonedProcessThatResumesWhileCommitsAreSlow` failed without the fix.
- **Rerun:** Its script passed in one run.
- **Cost:** Such a node waits for one more commit.
