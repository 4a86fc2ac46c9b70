# operator-2: A change was conditional on a revision from after its reads (also user-1, review-2, leads-16)

- **Found by:** a model tester.
- **Symptom:** `set-retention` restored a limit that another operator had lifted, `set-chain-length` restored a lower minimum, and
  `log trim` trimmed a re-created topic.
- **Cause:** The command line fetched the base revision just before it sent the change.
- **Fix:** Each command that reads before it changes calls `ConnectionOptions.recordBaseRevision` first. So do the three commands
  that probe nodes.
- **Test:** `OperationsIT.refusesChangeWhoseReadAnotherOperatorHasOutdated` failed without the fix.
- **Rerun:** Three scripts passed in one run each. That of review-2 creates a topic again while a node is dead, so an adapted copy
  declares that node lost; it passed in one run.
- **Cost:** One more request for each such command.
