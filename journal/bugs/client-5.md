# client-5: a running reader undoes a rewind (also client-6, leads-11, leads-12)

- **Found by:** A model tester, on real processes.
- **Symptom:** A save succeeded after an operator had reset the checkpoint.
- **Cause:** The fence had four holes: it was read at the write and not at the call, an empty load set none, a reset to a higher
  offset raised no generation, and a save of 1.0.0 restarted the counter.
- **Fix:** Each save keeps the view of the load that preceded it. Every reset takes a generation from its request id. A lower
  offset under a later request id also counts as a rewind.
- **Test:** The four `fences...` tests of `CheckpointStoreTest`. Seen to fail without the fix.
- **Rerun:** The scripts that showed it pass on the fixed build.
- **Cost:** A reset forwards now also stops running readers with `STALE_CHECKPOINT`.
