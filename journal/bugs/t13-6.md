# t13-6: Controllers whose logs predated their addition did not vote after a restart

- **Found by:** a model tester.
- **Symptom:** A restored controller crashed while it refilled two replacements. After their restarts all three ran, and none led.
- **Cause:** The two exited as in [joining-controller-exit](joining-controller-exit.md). If the stored member list lacks a controller, Ratis
  then refuses every vote until a leader contacts it. `NonMemberVotes` also needed the controller's own id in that list.
- **Fix:** A vote request or a fence of a later term ends that state with a local heartbeat. A vote for an unlisted candidate is stored under a
  listed id, and every other candidate of that term is refused. After a restart, the startup filter refuses the whole term.
- **Test:** Both cases of `RpcFilterTest.votesOnceAfterRestartWithLogThatPredatesItsAddition` failed without the fix.
- **Rerun:** Its script passes since the fix of the exit. A copy that kills all three controllers failed before this fix and passed after it.
- **Cost:** None known.
