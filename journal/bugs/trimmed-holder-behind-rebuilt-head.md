# trimmed-holder-behind-rebuilt-head (partly open): an intact holder became `DIVERGED`

- **Found by:** A model developer, in a scenario test.
- **Symptom:** A log had resumed from a rebuilt replica. A holder returned whose entries were all trimmed, and needed `log delete-replica`.
- **Cause:** The rebuilt terms are inexact, so the holder imports them only if the source has the same last batch. After the trim neither has it.
- **Fix:** If all its committed entries are below the trim offset and below a lost end, it suffices that the source's history has the epoch of its last entry at that offset. A replica outside the chain already trims its entries on that evidence.
- **Test:** `RebuildScenarioTest.admitsIntactHolderWhoseLastBatchIsTrimmedBehindRebuiltHead`, which was an expected failure.
- **Cost:** None.
- **Open:** The holder's last epoch was trimmed before the rebuild. No replica then has a record of that epoch, so the holder equals one from another history, whose entries only an operator may delete.
  `admitsIntactHolderOfEpochThatRebuiltHeadHasTrimmed` is the expected failure.
