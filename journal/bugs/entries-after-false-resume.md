# entries-after-false-resume (open): a returning member deletes its last entries after a false `log resume`

- **Found by:** A model tester of the fixes for 1.3.0.
- **Symptom:** After a rollback to snapshots and `log resume --all`, the intact member returned with ten acknowledged entries of the same epoch, and truncated them. Had it run 4 s longer, it would have been `DIVERGED`.
- **Cause:** Its stored commit offset lags, so it equals a head with an uncommitted suffix after an ordinary power loss.
- **State:** No test. Marking every such replica as diverged would cost a full copy after each `log resume`. It would also need `log delete-replica` for each log whose head was ahead in a true power loss.
- **Rejected, by reading:** Keeping the suffix for `node dump`. The truncation already leaves it in the data file until an erasure. Keeping it longer would retain a file after every true resumption, and nothing would tell the operator to look, because the node cannot know that the statement was false.
