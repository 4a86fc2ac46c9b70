# lost-range-ids (partly open): a rebuilt reference gave up request ids that a running holder had

- **Found by:** A model developer, as the limit of [an earlier fix](acceptance-gives-up-held-request-ids.md). A scenario test reproduced it.
- **Symptom:** A holder polled the controllers and had the ids of a lost range, but the rebuilt reference could not reach it. After the acceptance, a retry was stored again.
- **Cause:** Such a reference imports ids only after its ranges are given up, so the command did not check the holders at all.
- **Fix:** The command is refused until that holder has answered the reference's range query, which shows that the link works.
- **Open:** The link can fail between that answer and the import. Importing first would let the reference lead before its history is corrected, and waiting without a timeout would stop the log if the holder died then.
- **Test:** `RebuildScenarioTest.keepsRequestIdsOfUnreachableHolderBehindRebuiltReference`.
- **Cost:** A second command, if a running holder has such ids.
