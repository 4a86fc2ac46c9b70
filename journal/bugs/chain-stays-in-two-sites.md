# A chain stayed in two sites, although the third had a free node

- **Found by:** the simulator, in seeds 131001914 and 131005438 of commit 3be0568e. Neither cause was `HolderWait`, which had been suspected.
- **131001914:** the only node of the third site left the chain during its copy, after a drain. Every member that left while `SYNCING` was avoided for 60 s. Now only one is whose copy has stalled or lacks space.
- **131005438:** a site had returned without the member that it had lost, so that member was still awaited. `Balancer` moved a replica to another node there. `ChainHealth` counted the move's source as a vacancy that is kept for the site, and refused the target as redundant.
  That lasted for the 5 minutes of the wait, and by the same rule would hold up a drain. A chain with all its complete members now keeps no vacancy.
- **Test:** `SiteSpreadTest.movesBackToANodeThatWasDrainedDuringItsCopy` and `movesToANewNodeWhileALostHolderIsAwaitedWithItsSite`. Both seeds pass with only these two changes.
