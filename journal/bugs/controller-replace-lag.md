# controller-replace-lag: `controller replace` returned before the new controller had copied the log

- **Found by:** a model as a lead, and reproduced by another on real processes.
- **Symptom:** With syncs of 400 ms on the new controller, the command succeeded while its `/ready` said "copying the Raft log".
- **Cause:** Ratis adds a voter that is up to 1,000 entries behind.
- **Fix:** The leader answers only after the new controller has synced the log up to the new member list. A leader that was itself
  replaced answers `UNAVAILABLE`, and the command repeats the request at the next one.
- **Test:** `ControllerReplacementTest.succeedsOnlyAfterNewControllerHasCopiedItsAddition` failed without the fix.
- **Rerun:** A new script, which replaces a follower and the leader, failed before the fix and passed after it.
- **Cost:** The whole copy must fit in `--timeout`. After a timeout, repeat the command.
