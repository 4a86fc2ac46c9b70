# lost-range-ids: a rebuilt reference gave up request ids that a running holder had

- **Found by:** A model developer, as the limit of [an earlier fix](acceptance-gives-up-held-request-ids.md). A scenario test reproduced it.
- **Symptom:** A holder polled the controllers and had the ids of a lost range, but the rebuilt reference could not reach it. After the acceptance, a retry was stored again.
- **Cause:** Such a reference imports ids only after its ranges are given up, so the command did not check the holders at all.
- **Fix:** The command is refused until that holder has answered the reference's range query, which shows that the link works.
- **Second fix:** The link could still fail between that answer and the import. The controllers now name the holders that poll (`RepairOrders.awaitedIdHolders`, cluster version 5), and the first member gives up no id until each has answered. A holder that stops polling leaves the list.
- **Rejected:** Importing first would let the reference lead before its history is corrected. Naming only holders that can lead failed in 6 of 10 seeds: a learner that skips entries briefly cannot, and left the list.
- **Test:** `RebuildScenarioTest.keepsRequestIdsOfUnreachableHolderBehindRebuiltReference`, `waitsForRequestIdsOfHolderWhoseLinkFailsAtTheAcceptance` and `givesUpRequestIdsOfHolderThatStopsAfterTheAcceptance`.
- **Cost:** A second command, if a running holder has such ids. The log waits while a holder polls but does not answer the reference, and status names it.
