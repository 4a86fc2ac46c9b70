# A member's report of a learner counted against that member

- **Found by:** a model's review of the design, by reading.
- **Symptom:** None was seen in a run. A member that had lost only its connection to the standby needed no tolerance, so two short `LATE` reports could remove it.
- **Cause:** `SuspicionGraph` took the closed connection and the longest delay from every edge that implicates the member, including those that it reported about a learner.
- **Fix:** A member's own reports time it only if they concern another member, and two observers do not agree on it.
- **Test:** `LogPlannerTest.doesNotTimeAMemberByItsOwnReportOfALearner`.
