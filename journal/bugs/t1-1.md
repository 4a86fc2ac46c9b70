# t1-1: A copy of a sole member's directory replaced the running original

- **Found by:** a model tester.
- **Symptom:** The original, cut off from the controllers, and a copy at another address both acknowledged offset 10. The original's entry was lost.
- **Cause:** A process took over a node id after 500 ms of silence, and counted as a restart. In a longer chain the other members fence the
  original and report its entries. A lease wait would not help, because the copy lacks what the original acknowledged after it was made.
- **Fix:** While an epoch has that node as its only member, a process at another address is not registered, and exits after 3 s. It is admitted
  after the original's shutdown, after `node declare-lost`, and after a start of the whole cluster.
- **Test:** `DataDirectoryTest.refusesCopyOfSoleMemberWhileOriginalIsCutOff` failed without the fix.
- **Rerun:** A new script failed before the fix and passed after it. Moves after SIGTERM, and after SIGKILL and `declare-lost`, passed too.
- **Cost:** A sole member that crashes and changes its address needs `node declare-lost`. So does one that was shut down under an earlier controller leader.
- **Second fix:** Any 3 s without a controller leader counted as a start of the whole cluster. After a pause of two controllers, a copy was admitted and
  acknowledged offset 10 again. Since [K1](K1.md), restarted controllers always halt first, so only the end of a halt counts now.
  `DataDirectoryTest.refusesCopyOfSoleMemberAfterOutageOfRunningControllers` failed without that, and a new script failed before it and passed after it.
- **Third fix:** A node reports a fingerprint of its directory: the inode number and creation time of its lock file. Another fingerprint counts
  like another address, so a file-by-file copy is refused at the original's address too. A start of the whole cluster admits a sole member with
  a new address or directory only if no node has kept both. `DataDirectoryTest.refusesFileCopyOfSoleMemberAtSameAddressUntilWholeClusterRestarts` and
  `refusesCopyOfSoleMemberAfterColdStartIfAnotherNodeHasNotMoved` failed without that. A new script acknowledged an offset twice in both cases
  before it, and passed after it.
- **Its cost:** A sole member whose files are moved to another file system after a crash, or that moves alone while the cluster is stopped, needs
  `node declare-lost`. If it is the only node and keeps its address, that command is refused, and the controllers must restart instead.
- **Open:** A block-level copy or a restore over the original files ([t34-3](t34-3.md)) at the original's address, and any copy in a start of the whole cluster in which every node has a new address or directory.
  `DataDirectoryTest.refusesCopyOfSoleMemberThatAdvertisesSameAddress` is expected to fail. Only the leader that ended the halt knows that a node has not moved, so
  a later leader admits the copy until the original has polled. In all cases the log waits if the copy ends below the recorded commit offset.
- **Proof:** While the original is cut off, the first case sends the controllers the same messages as a restart after a power loss. The second sends those of
  a restored backup. Both must resume by themselves, so a rule that refuses the copy refuses them too. See [K3](K3.md) for why no record of the last entries can help.

## Closed in 1.2.0

- **Fix:** The proof assumes that the log resumes by itself. It now does so only with the [record of a shutdown](../sole-members.md), and otherwise waits for `log resume` or a gap.
- **Test:** `startsNoEpochOnCopyOfSoleMemberThatAdvertisesSameAddress` replaces the expected failure: the copy may register, but never leads. The mutations are `trust-restarted-sole-member` and `trust-shutdown-record-alone`.
- **What remains:** An operator who runs `log resume` on an old copy reuses offsets. Before the upgrade is finalized, logs resume as in 1.1.0.
