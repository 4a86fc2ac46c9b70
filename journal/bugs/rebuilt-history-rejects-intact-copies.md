# A rebuilt history rejected intact copies (storage-1 and storage-2 of 1.2.0)

- **Found by:** a model tester.
- **Symptom:** After `node rebuild` and `accept-data-loss`, a missing range was never copied. With an archive, status advised a second acceptance, which gave up entries
  that the archive had. With a running holder, all members stayed `SYNCING`, or the holder became `DIVERGED` and its entries were given up.
- **Cause:** A rebuild counts offsets of an unknown epoch as the next proven one, so that no truncated batch fills them. Every copy checks a batch's epoch against
  the history, so the true batches failed too. Learners took that history, and the whole chain rejected them.
- **Fix:** `HistoryCorrector`. A rebuilt reference accepts a batch whose epoch lies between the neighbouring proven ones if it has committed: it is in the archive,
  below a holder's commit offset, or before a marker that the holder shares. A batch that an accepted loss has abandoned is excluded. The reference moves the term start
  past the batch. Until it has copied or given up every range and checkpointed the history, it answers no learner and imports no request ids, so it cannot lead.
  A holder's gap no longer needs a matching epoch, since the common prefix already proves it. A source no longer counts given-up ranges as missing in a `HistoryReply`.
- **Test:** Two new tests of `RebuildScenarioTest` and `ArchivedRebuildScenarioTest` failed on 29 of their 30 seeds without the fix. `HistoryCorrectorTest` has the batches that must be refused.
- **Cost:** A log that resumes from a rebuilt replica accepts appends only after the copy of its missing ranges. Before, it could import the request ids from a holder and copy in the background.

## Options that were not built

| Option | Why not |
| --- | --- |
| Give a copied batch the history's epoch | The holder and the archive keep the true epoch, so their copies fail in every later repair. |
| Let each member correct its own history while it copies | The start of the last shared term changes under an aligned learner. One that holds no batch then has no way to realign, and becomes `DIVERGED`. |
| Import the markers before the copy, from a holder or `listEpochs` | It would end the wait within seconds. But `listEpochs` does not say where the archive ends and skips corrupt objects, so the last epoch would cover offsets that a truncated batch could fill. A holder of 1.2.0 does not answer the query. |
