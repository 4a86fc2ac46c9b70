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
- **Open:** A copy that advertises the original's address looks like a restart after a power loss. One that polls after a restart of the controllers, while
  no registered process does, looks like a moved cluster. A block-level copy has no local difference either. It is the only disk left and lacks synced writes.
  `DataDirectoryTest.refusesCopyOfSoleMemberThatAdvertisesSameAddress` is expected to fail.
- **Alternatives:** Neither was implemented. Requiring `declare-lost` after every crash of a sole member only moves the decision to an
  operator who reaches the same address. Requiring it after a restart of the controllers would keep a restored copy of the cluster from
  starting beside its original, because that command refuses a node whose address answers.
