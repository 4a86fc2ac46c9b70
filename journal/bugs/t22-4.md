# t22-4: `log delete-replica` deleted the only copy of acknowledged entries (also t22-5)

- **Found by:** a model tester.
- **Symptom:** A rebuilt replica of a trimmed log became `DIVERGED` while the head copied from it. Status advised its deletion, which
  lost 18,900 entries. With the former process of its node still listed, the command succeeded and deleted nothing.
- **Cause:** Nothing checked whether the log needed the replica. A deletion order was withdrawn if any process of its node was listed.
- **Fix:** The command refuses, and status does not advise it, while the replica holds committed offsets that no other running replica
  has and nobody has given up. The exception is a log with no other replica left, which can resume only on an empty node. A listed
  process with another directory no longer withdraws the order.
- **Test:** `RecoveryTest.keepsDivergedReplicaWhileNoOtherHasItsCommittedOffsets` and
  `deletesDivergedReplicaWhileFormerProcessOfItsNodeIsListed` failed without the fix.
- **Rerun:** Its script passed in one run. With `--waiting` the log waits for the deletion, and the script passed with that command
  added after the copy.
- **Cost:** The deletion waits for the copy, or for a member that is down.

## The false verdict

- **Cause:** The alignment compares the starts of terms. A rebuild puts its first surviving epoch at offset 0, and starts a term at
  each marker whose predecessor is lost. If only the last term was exact, the replica joined and kept the inexact earlier ones.
- **Fix:** A rebuilt follower first fetches the history of its source. If each of its epochs up to its commit offset lies in a term of
  that history, with all held entries, it adopts those terms and waits for a checkpoint. The unchanged alignment then decides. The
  source also compares the checksum of the follower's last committed batch, which reveals an epoch that two histories have issued.
  If the source lacks that batch, the epochs alone decide, as they do for a copy.
- **Test:** `RebuildScenarioTest.admitsRebuiltReplicaOfTrimmedLogWithTermsOfHead` failed without the fix, and passed on 600 seeds with it.
  `refusesRebuiltReplicaWithAnotherBatchInSameEpoch` and `HistoryRepairTest` have the histories that must not be adopted.
- **Rerun:** With `--waiting`, the script failed before the fix. It passed after it, with and without that option.
- **Cost:** A round trip and a checkpoint before a rebuilt replica follows. A source of an earlier release does not answer, so the
  replica waits for that node's upgrade.
- **Open:** If `accept-data-loss` makes the rebuilt replica head, a holder with the exact history may be `DIVERGED`. It cannot
  adopt the inexact one, which does not contain its older batches, and nothing marks that history as inexact later. A rebuilt replica also stays
  `DIVERGED` if no surviving record proves the epoch of its last commit, or if a gap spans a lost marker. Both refusals delete nothing.
  `RebuildScenarioTest.admitsIntactHolderBehindRebuiltHead` is expected to fail.
- **Failed attempt:** Every follower with a trimmed log imported its source's history, as a rebuilt one does, and the store allowed that
  replacement. The test failed on 5 of 5 seeds at the checker's P1 invariant, because the chain still has a wrong epoch for trimmed offsets.
  With those offsets exempt from the check, the intact holder was still `DIVERGED` on 5 of 5. The attempt was undone.
- **Not tried:** An alignment that ignores the starts of terms. It would relax the comparison for every replica, and if the holder's last
  epoch has no surviving record, no node can verify it.

## Closed in 1.2.0

- **Fix:** A follower whose terms do not align compares its last committed batch with the source's. If they are equal, the logs are equal up to there, so
  it takes the source's markers for that prefix and aligns again. The source must lack no range, because only then do its terms contain every entry that is still needed.
  The failed attempt had kept the follower's older epochs, which the rebuilt history cannot contain.
- **Rejected:** Storing from which offset a history is exact, and importing the exact one into the head. It changes the format, and every member would have to follow.
- **Test:** `admitsIntactHolderBehindRebuiltHead` and `refusesHolderWithAnotherBatchBehindRebuiltHead`. In these two, the checker does not compare the epochs of offsets that were trimmed before the rebuild.
- **What remains:** A holder whose last batch the chain has trimmed or given up cannot be verified, and is `DIVERGED`.
