# entries-after-false-resume (partly open): a returning member deleted its last entries after a false `log resume`

- **Found by:** A model tester of the fixes for 1.3.0.
- **Symptom:** After a rollback to snapshots and `log resume --all`, the intact member returned with ten acknowledged entries of the same epoch, and truncated them. Had it run 4 s longer, it would have been `DIVERGED`.
- **Cause:** Its stored commit offset lags, so it looked like a head with an uncommitted suffix after an ordinary power loss.
- **Fix:** The time tells them apart. No head admits an append more than 3 s after the controllers have stopped, so after a power loss no batch is much later than their recorded time. The command stores that time plus 10 s (`RepairOrders.TimeLimit`, cluster version 5).
  A replica with a later batch of those epochs treats all its entries as committed in a truncation and in a deletion (`DataDestroyer.findKeptOffset`), and so becomes `DIVERGED`.
- **Test:** `ControllerRestartScenarioTest.keepsLastEntryOfHeadThatRejoinsAfterResumptionFromSnapshots` and `keepsLastEntryOfSurplusReplicaAfterResumptionFromSnapshots`. `readmitsHeadWithUncommittedEntryAfterResumption` is the true power loss.
- **One log:** The first fix covered only a command that ends a halt, as a model tester showed (tfixcore-1). A halt that ends by itself now keeps its stop time for the waiting logs; `keepsLastEntryOfHeadAfterResumptionOfOneLogFromSnapshots` tests that.
- **Cost:** 16 bytes for each log and such command. If the recorded time lags by over 7 s at a true power loss, a head with an uncommitted suffix needs `log delete-replica`.
- **Open:** Snapshots from the last 10 s before the crash, and a restore of only members, in which the controllers never stop. The entries must also be from the last second, or a commit offset records them.
  Take two runs. In one, the head has synced an entry that no follower has, and the power fails. In the other it has committed, and the other disks return to the moment before. All disks are equal, so a node deletes the entry in both or in neither.
  `keepsLastEntryOfHeadAfterResumptionFromSnapshotsOfTheLastSeconds` is the expected failure.
- **Rejected, by reading:** Deleting it in neither. After each true resumption, every busy log whose head returns would stay short until `log delete-replica` and a full copy.
  Deciding in the controllers: a replica that copies later entries from the archive has such timestamps too, and only the node knows that it is about to lose any.
- **Also open (tlast-1):** A model tester showed that a running standby, which has restarted, does not protect its last second either: 1 of 4 plain runs, and 4 of 4 with pauses of 0.2 s. By reading, `LogResumption.planCommitOffset` uses its commit offset, which the crash has set back. No fix was tried, and it has no test of its own.
