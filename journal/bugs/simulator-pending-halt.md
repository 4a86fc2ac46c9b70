# simulator-pending-halt: The simulator required availability during the wait of K1

- **Found by:** a model, in seed 8005421.
- **Symptom:** The run failed with "recovery: PAUSE".
- **Cause:** Two of three controllers had restarted, and no leader was elected yet. The operator's last status was from before that, so the simulator
  paused a node for good. The next leader waited for it, as [K1](K1.md) requires.
- **Fix:** In the simulator only: the permanent fault starts once most controllers are current, and a status has followed the last election without them.
- **Test:** The seed failed before the change and passed after it.
- **Rerun:** 10,000 other seeds had no such failure before the change.
- **Cost:** None.
