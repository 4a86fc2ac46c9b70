# reused-log-ids: A log id was issued again after a rollback of the controllers

- **Found by:** a model tester, from reading.
- **Symptom:** A topic that only a lost node knew shared its log ids with the next new topic, which clients of the former would
  have reached. Seen in a unit test.
- **Cause:** Only an adoption skipped log ids. A halt that ended by itself did not.
- **Fix:** It now skips 16,384 ids if a node was declared lost during the halt, or has lost its catalog.
- **Test:** `RestoreTest.issuesNoLogIdAgainThatOnlyLostNodeKnew` failed without the fix.
- **Rerun:** It has no script.
- **Cost:** None.
