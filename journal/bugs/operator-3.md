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
- **Proof:** Take two runs in which the leader and one follower store the change before its deadline, and the leader then crashes. In the
  first it has already applied the change, and nodes have deleted the topic. In the second it has not. The controllers that form a majority
  after the deadline have the same disks in both. They must keep the change in the first run, so they apply it late in the second. The
  command's answer, an unknown outcome, is true in both.
- **Alternatives:** A confirmation by the client, a deadline in a later entry, or followers that refuse late entries only change which
  message is the last one, and the two runs exist for that message. To wait for the crashed leader, or for all nodes, would stop
  every decision after one failure.

## Closed in 1.2.0

- **Fix:** The late commit remains, as proved. `cluster cancel-change` now gives a [final answer](../change-cancellation.md).
- **Test:** `ChangeCancellationTest` replaces the expected failure, and `ChangeCancellationIT` runs the advised command.
