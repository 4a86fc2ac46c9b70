# A clock that was 2 s wrong stopped the appends of two hosts (`tied-clocks`, known-13 of 1.2.0)

- **Found by:** a model tester. The simulator had shown it in 15 of 300 seeds, after which its operator was made to synchronize the clocks, and its restart check to keep three hosts.
- **Symptom:** After a restart of every process on two hosts, no head admitted an append, and status showed `WHOLE`. 1.1.0 resumed.
- **Cause:** 1.2.0 left the vote tied from 1 s of disagreement on, to keep every timestamp within 1 s ([history-1](history-1.md)).
- **Fix:** A tie waits 3 s for a further host or a correction. Up to 5 s of disagreement, the earlier clock then counts; retention has always allowed for that much.
  A lone host that is up to 5 s off the time that the leader remembers gets that time. A poll says whether the node lacks the time (version 5), and its logs are then `WAITING`, with the remedy.
- **Rejected:** The midpoint halves the error, but neither host then continues the cluster time, so every update would be a tie. The earlier clock at any disagreement would trim entries early by that much.
- **Test:** Three new tests of `ClusterTimeTest`; the first was the expected failure. Both relaxations of the simulator are undone.
- **Cost:** On two hosts whose slower clock is the wrong one, timestamps are early by its error, as in 1.1.0. Status warns throughout.
- **Open:** Above 5 s the heads still wait. Readings of T and T + d are the same whichever is right, so any choice can trim entries early by d, or fix every later timestamp of a log at d in the future.
