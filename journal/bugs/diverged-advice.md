# diverged-advice: status advised a deletion that the command refuses

- **Found by:** a model, from reading.
- **Symptom:** The warning about diverged replicas named `log delete-replica` also for one with the only copy of committed offsets.
- **Cause:** The warning and the two resolutions of a log each had fewer conditions than the command.
- **Fix:** All use the command's rule, in `LogOperations`. A replica that is still needed gets a warning of its own.
- **Test:** `RecoveryTest.keepsDivergedReplicaWhileNoOtherHasItsCommittedOffsets` failed without the fix.
- **Rerun:** Not run on real processes.
- **Cost:** None.
