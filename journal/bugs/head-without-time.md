# head-without-time: the balancer moved heads to a node that could not admit appends

- **Found by:** a model tester, in a variant of [t28-2](t28-2.md).
- **Symptom:** While the cluster time was pending, a restarted node was made head again and again, and those logs paused each time.
- **Cause:** The choice of a head ignored that a new process assigns no timestamps before it has the cluster time.
- **Fix:** While the time is pending, only a node with a steady clock gets a planned handover, and a failover prefers one.
- **Test:** `HeadBalanceTest` failed without the fix.
- **Rerun:** A new script failed before the fix and passed after it.
- **Cost:** Heads can stay unbalanced until the clocks agree.
