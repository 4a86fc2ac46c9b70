# cluster-start-address: `cluster start` printed an address that did not answer yet

- **Found by:** A model tester, on real processes. It is find 9 of status-page.
- **Symptom:** The connection to a restarted node was refused at first.
- **Cause:** The start waited only for the logs, which do not need a spare node.
- **Fix:** It also waits until each node that it started accepts connections.
- **Test:** `LauncherIT.returnsOnlyOnceARestartedSpareNodeListens`. Seen to fail without the fix.
- **Rerun:** No script.
- **Cost:** None known.
