# checkpoint-listing: `checkpoint list` showed OK for checkpoints that cannot be used

- **Found by:** A model tester, who saw it once and wrote no script.
- **Symptom:** It did so for a position directly after a lost range, and for a checkpoint whose newest value was given up.
- **Cause:** The listing took any removed entry for a match, and skips lost ranges of the `checkpoints` topic.
- **Fix:** A position after a lost entry is `HISTORY_CHANGED`. **Open (lost-checkpoint-listing):** a lost value is listed with its former offset, although loads fail. A fix needs the highest request id of each register of a log with a lost range, and a state for it. It was not attempted for lack of time.
- **Test:** `CheckpointStoreTest.listsPositionAfterLostEntryAsChanged`, seen to fail without the fix, and the expected failure `listsNoFormerOffsetOfLostValue`.
- **Rerun:** No script.
- **Cost:** None known.
