# status-page-halt: The status page reported no topic during a halt

- **Found by:** a model as a lead, and reproduced by another in Chromium.
- **Symptom:** With a halted leader and no logs in its status, the page said "The cluster has no topic yet".
- **Cause:** The message ignored the halt, in which the table may be empty although the nodes have data.
- **Fix:** It says that the topics are unknown until the halt ends.
- **Test:** `StatusPageTest.reportsNoEmptyClusterDuringHalt` failed without the fix.
- **Rerun:** There is no script.
- **Cost:** None.
