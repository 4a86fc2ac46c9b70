# t7-6: A rolling move of controller directories halted all logs

- **Found by:** a model tester.
- **Symptom:** With one node down, moving the controllers to new disks one at a time ended in a halt.
- **Cause:** A controller that had caught up counted as a copy again in an election within the next 3 s.
- **Fix:** The detection of copied directories is removed. The rule of [K1](K1.md) covers it: a process on a copy is not current
  until it has applied a command of a running leader, and a leader without a current majority waits for all nodes.
- **Test:** `RestoredCopyTest.keepsCurrentMajorityThroughRollingMoveOfDirectories` failed while it also required the leader's
  directory to count as no copy.
- **Rerun:** Its script passed in one run.
- **Cost:** None. The file `identity-stamp` is ignored.
