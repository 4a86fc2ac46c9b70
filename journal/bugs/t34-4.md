# t34-4: A sole member that was shut down and moved was refused after a leader change

- **Found by:** a model tester, in the third fix of [t1-1](t1-1.md).
- **Symptom:** A sole member stopped with SIGTERM, and its files were moved to another disk. If the controller leader changed
  meanwhile, it exited with "this data directory may be a copy". The refusal deletes nothing, and names `node declare-lost`, which ends it.
- **Cause:** Only the leader's session knows of the shutdown.
- **Why it is open:** A fix needs a replicated record of each shutdown. It was found too late to add and test that, and no fix was
  attempted in code. An admission without that record would also admit the copy of a running original, which is the loss of t1-1.
- **Test:** `DataDirectoryTest.admitsMovedSoleMemberThatShutDownUnderEarlierLeader` is expected to fail.

## Closed in 1.2.0

- **Fix:** The [record of the shutdown](../sole-members.md) is in the directory, so no leader needs to remember it.
- **Test:** The same test, which now also requires a whole chain.
