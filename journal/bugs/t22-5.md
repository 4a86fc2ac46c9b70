# t22-5: `log delete-replica` succeeded without an effect

- **Found by:** A model tester, on real processes.
- **Symptom:** The replica stayed `DIVERGED`, and its log `WAITING`.
- **Cause:** The node's former process was still a listed member, so the same change withdrew the order.
- **Fix and test:** See [t22-4](t22-4.md).
