# t13-2: `node remove` accepted a running node that was cut off

- **Found by:** a model tester.
- **Symptom:** The removal released the name of a deleted topic, and the node served the deleted entries under it.
- **Cause:** Only `declare-lost` and `accept-data-loss` probed silent nodes.
- **Fix:** `node remove` runs the same probe.
- **Test:** `ControllerRepairIT.refusesToGiveUpNodeThatOnlyLacksControllers` failed without the fix.
- **Rerun:** Its script passed in one run.
- **Cost:** None.
- **Limit:** As for `declare-lost`, a node that answers neither the controllers nor the operator counts as stopped.
