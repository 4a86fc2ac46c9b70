# Compaction's progress under store faults had no test

- **Found by:** a model that read the history of `CompactedRestoreScenarioTest`, whose waits begin only after the faults have ended.
- **First attempt:** The new test required a trim past offset 400 within 60 s, under all faults of the store. It failed in 3 of 10 seeds, at offsets 113 to 312.
  The archive status of two of them shows why: the store damaged a new object every few seconds, each damaged object waits for the operator, and the simulated operator repairs one every 10 s.
  A trim must wait for the archive, so that is the documented behaviour, and the expectation was wrong.
- **Test:** `compactsWhileTheStoreAndTheArchiversFail` keeps the outages, the failed requests, and the killed and paused archivers and compactors, and damages no object. It passes in all ten seeds. The product is unchanged.
