# leads-9

- Found by: a model tester.
- Symptom: One fast clock at a cold start moves all later timestamps of a log.
- Cause: Without a cluster time the head uses its wall clock.
- Fix: **Open**, not attempted for lack of time. Using the last timestamp would let retention trim new entries early, and waiting would stop appends while the vote is tied.
- Test: ClusterClockTest.ignoresFastWallClockWithoutClusterTime, an expected failure.
- Script: Not run.
