# The simulator's controller snapshot claimed commands that it lacked

- **Found by:** A model developer, in a random seed.
- **Symptom:** After two power losses, the controllers halted because a node knew a later table version, although nothing was restored.
- **Cause:** A fault of the simulator only. The task that saves a snapshot read the command count when it ran, after further commands had been queued behind it. A restarted controller skipped those.
- **Fix:** `SimulatedController` captures the count when it queues the task.
- **Test:** None. With only this change, that seed's new leader starts at revision 11 instead of 7, and the run passes.
