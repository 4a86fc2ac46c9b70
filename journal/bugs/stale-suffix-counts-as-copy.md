# `log delete-replica` counted a stale holder's uncommitted suffix as a copy

- **Found by:** a model that read the code of 1.2.0; not shown on the real system.
- **Symptom:** the command could delete the only copy of committed offsets, if another holder had other, uncommitted entries at those offsets.
- **Cause:** `LogOperations.findNeededRanges` counted every holder up to its durable offset.
- **Fix:** a holder of an earlier epoch counts only up to its commit offset.
- **Test:** `RecoveryTest.countsNoUncommittedSuffixOfEarlierEpochAsCopy`. **Cost:** none.
