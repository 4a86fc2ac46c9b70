# t10-3: The only node of a cluster could not follow the advice in its rejection

- **Found by:** a model tester, in the fix of t1-1.
- **Symptom:** The only node crashed and returned at another address. It exited and named `node declare-lost`, which then timed out.
- **Cause:** Only a running node relays admin requests, and the rejected one exits.
- **Fix:** If no other node polls, the leader answers `RelayOnly`. The process goes on relaying admin requests, and never polls again. No later
  leader can therefore admit it, which would be the loss of t1-1. The operator runs `declare-lost` through it, and restarts it.
- **Test:** `DataDirectoryTest.keepsOnlyNodeRunningAfterAddressChange` failed without the fix.
  `NodeServerTest.relaysAdminRequestsButStaysUnreadyAfterRefusalAsCopy` covers the node.
- **Rerun:** A new script failed before the fix and passed after it. In another run, a restart of the controller did not admit the process.
- **Cost:** A new reply to polls. Such a process does not exit, so a supervisor does not restart it; its log and `/ready` name the command.
