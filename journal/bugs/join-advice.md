# join-advice: Status advised an added node while none could join

- **Found by:** a model, while it tightened a test.
- **Symptom:** With most nodes down, a waiting log's resolution was only "start or add a node".
- **Cause:** `Diagnosis` ignored that a new node needs the synced catalogs of half of the others.
- **Fix:** It first names the nodes to start or to declare lost.
- **Test:** `RecoveryTest.resumesFencedLogOnNodeWhoseDiscardedReplicaWasDeleted` failed without the fix.
- **Rerun:** On real processes with three of five nodes down, status named those three, and appends resumed after `node declare-lost` for each.
- **Cost:** None.
