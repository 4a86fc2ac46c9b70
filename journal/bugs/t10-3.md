# t10-3: The only node of a cluster could not follow the advice in its rejection

- **Found by:** a model tester, in the fix of t1-1.
- **Symptom:** The only node crashed and returned at another address. It exited and named `node declare-lost`, which then timed out.
- **Cause:** Only a running node relays admin requests, and the rejected one exits.
- **Fix:** Only of the advice. The rejection and the runbook name a temporary node with a new id as the relay.
- **Test:** `DataDirectoryTest.advisesTemporaryNodeWhenOnlyNodeChangesAddress` failed with the earlier text.
- **Rerun:** Its script prints the new advice, and the log resumes after that step. It still exits 1, because it needs the added node.
- **Open:** The move needs a second node. `DataDirectoryTest.keepsOnlyNodeRunningAfterAddressChange` is expected to fail.
  Keeping the unregistered process running as the relay was considered and not implemented: it may be a copy, and `NodeRegistry` would admit it
  without an operator after the original's shutdown or a cold start, which is the loss of t1-1.
