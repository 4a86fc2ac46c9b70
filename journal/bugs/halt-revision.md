# halt-revision: A change during a halt took the revision of a lost decision

- **Found by:** a model as a lead, and reproduced by another on real processes.
- **Symptom:** After a rollback and a `node declare-lost`, `log trim --revision` accepted a revision that only the lost history had
  printed.
- **Cause:** Revisions skipped to the cluster time only at the end of the halt.
- **Fix:** Every change during a halt takes at least the cluster time as its revision.
- **Test:** `AdminConditionTest.issuesNoRevisionAgainDuringHalt` failed without the fix. Table versions were not affected, because they
  carry the id of their leader: `RestoreTest.detectsLostDecisionWhoseTableVersionWasIssuedAgainDuringHalt` passed before it.
- **Rerun:** A new script failed before the fix and passed after it.
- **Cost:** None.
