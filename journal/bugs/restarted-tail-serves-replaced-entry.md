# A lost end kept a replaced entry of a member that had restarted

- **Found by:** A model tester of 1.3.0 (tcore-1), on real processes.
- **Symptom:** After `accept-data-loss`, an offset that a lost chain had acknowledged was read with another entry, and the preview named none.
- **Cause:** A survivor counted as a prefix of all members before it in its last epoch. But if the chain cannot shrink, a restarted member is a learner of that same epoch and follows the head. It can then hold more than the middle, which becomes the next head.
- **Fix:** Only the head counts if the next reconfiguration reports the survivor's restart, which every release does for a member whose successor has registered. `UnconfirmedEntries` sees no reason, so it always counts only the head.
- **Rejected:** Counting only the head in `HeadHistory` too. A tail that never restarted would lose the acknowledged entries after the new head's last report.
- **Test:** `UnconfirmedEntryScenarioTest.hidesTheEntryThatARestartedTailHasCopiedFromTheHead`.
- **Cost:** Such a restarted survivor keeps only the entries that the next head had reported.
