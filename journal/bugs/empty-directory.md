# A node on an empty directory gave up its intact one

- **Found by:** a model, as a lead from reading `RecoveryPlanner`.
- **Symptom:** In a chain of two, one member returned with an old disk and the other at first on an empty directory. The log resumed without a
  command, and 50 acknowledged entries were gone after the intact directory had returned.
- **Cause:** Another storage id counted as a lost disk, so one restarted disk was trusted alone.
- **Fix:** A single restarted disk is trusted only once the other directories have reported or were declared lost. `node declare-lost` on a running
  node gives up its earlier directories, and status names it.
- **Test:** `ShortChainScenarioTest.keepsEntriesOfUnmountedDiskBesideOldDisk` and two cases of `DataDirectoryTest` failed without the fix.
- **Rerun:** A new script failed before the fix and passed after it.
- **Cost:** If all members of a chain restart and all but one have new disks, the log waits for one command for each of those nodes.

## The wait of `abandoned-store-returns.py`

That script kills three nodes and empties two. It ended in a wait for `accept-data-loss` in 1 of 6 runs. A copy that lets the two form an epoch
before they stop gave the same wait. One that pauses the controller during the kills recovered all 2,000 entries after `declare-lost`.
The wait is right: no disk shows whether that epoch committed anything.
