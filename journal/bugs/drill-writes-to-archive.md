# A drill wrote to production's archive

- **Found by:** a model tester (archive-3 of 1.2.0).
- **Symptom:** After `set-archive T none`, the drill could set the URL again. A later restore returned the drill's topic.
- **Cause:** "Read-only" was derived from the present topics, by comparing URL strings. The archive recorded no writer.
- **Fix:** The controllers keep the restored URLs until `archive resume` (version 5). Each cluster registers under `writers/`, and archivers refuse a new URL that has topics and no registration, which also covers a second path ([archive-identity](../archive-identity.md)).
- **Test:** `ArchiveRestoreControlTest.refusesTheRestoredUrlAfterItsLastTopicHasLeftIt`, `ArchiveRootTest.letsAnotherClusterWriteOnlyAfterAResumption`.
- **Cost:** A new cluster cannot reuse the URL of another, except by a restore. One read for each job of log 0.
