# After a tie, the cluster time followed a slow clock without limit

- **Found by:** a model tester (tcore-2), in [the fix of `tied-clocks`](tied-clocks-stop-appends.md). No release has it.
- **Symptom:** Two hosts restarted 2 s apart, and the slow clock then lost another 24 s. Entries got its timestamps, and were trimmed early once it was corrected.
- **Cause:** The earlier clock, which is only a guess, became the reference, the tracked time and the measure of the nodes' steadiness. Each then proved that it continued the cluster time.
- **Fix:** The guess sets no reference, is published as the time of one host, which makes no node steady, and is not recorded. So every update and every later leader sees the tie again, and ends the guess at 5 s. Running nodes then extrapolate.
- **Rejected:** A flag in each command, so that only the tracker ignores the guess. It would not protect a cluster before its finalization.
- **Test:** `ClusterTimeTest.followsNoDriftOfEarlierClockBeyondToleratedDisagreement` failed before, with and without a change of the leader.
- **Cost:** The recorded time stands still during a tie, as in 1.2.0, so a long one suspends age limits.
